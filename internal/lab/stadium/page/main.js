/* global document */
import { drawStadium } from "./stadium.js";

/** @param {string} id */
const byId = (id) => document.getElementById(id);

/** @param {string} id @param {string | number} value */
function show(id, value) {
  const text = value.toLocaleString("en");
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

/** @param {string} tag @param {string} className @param {(Node | string)[]} children */
function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

/** @typedef {{buyer: number, action: string, status: string, won: boolean, refusals: number, ms: number}} Answer */

/** @param {Answer} answer */
function answerRow({ buyer, action, status, won, refusals, ms }) {
  const results = action === "hold" ? ["seat taken", "held"] : ["hold ran out", "sold"];
  const told = [element("span", status, status === "committed" ? `committed: ${results[Number(won)]}` : status)];
  if (refusals && status !== "not-applied") told.unshift(element("span", "not-applied", "not applied"), " → ");
  const cells = [[`#${buyer}`], [action], told, [`${ms.toFixed(0)} ms`]];
  return element("tr", "", ...cells.map((cell) => element("td", "", ...cell)));
}

/** @param {{node: string, groups: number[], error: string}} kill @param {Answer[]} answers the slowest first */
function story({ node, groups, error }, answers) {
  if (error) return error;
  if (!node) return "The button freezes the node that leads the most groups, and sends it kill -9 a tenth of a second later. The writes that this catches appear here.";
  const killed = `${node} led ${groups.length} groups when it was killed.`;
  if (!answers.length) return killed;
  const known = answers.filter((answer) => answer.status !== "unknown").length;
  return `${killed} ${known} of ${answers.length} writes to them got a certain answer, the slowest in ${answers[0].ms.toFixed(0)} ms.`;
}

/** @param {{sections: string[], rows: number, sale: object, nodes: object[] | null, kill: object}} state */
function render({ sections, rows, sale, nodes, kill }) {
  const answers = (kill.answers ?? []).sort((a, b) => b.ms - a.ms), seats = sections.join("");
  const count = (letter) => seats.split(letter).length - 1;
  drawStadium(byId("stadium"), sections, rows, answers);
  for (const [id, letter] of [["sold", "s"], ["held", "h"], ["free", "."]]) show(id, count(letter));
  for (const id of ["committed", "notApplied", "unknown"]) show(id, sale[id]);
  show("share", `${Math.floor(100 * count("s") / seats.length)}%`);
  show("note", sale.audit || "Every seat is a key, drawn from the feed of changes. A hold that nobody pays for expires.");
  show("story", story(kill, answers));
  show("kill", kill.busy ? `${kill.node} is killed, and will be restarted…` : "Kill the leader");
  byId("kill").disabled = kill.busy;
  byId("answers").replaceChildren(...answers.map(answerRow));
  byId("nodes").replaceChildren(...(nodes ?? []).map(({ name, up, leads }) =>
    element("li", up ? "" : "down", element("b", "", name), up ? `leads ${leads.length}` : "down")));
}

async function refresh() {
  try {
    render(await (await fetch("state")).json());
    setTimeout(refresh, 100);
  } catch (e) {
    show("note", `The demo does not answer (${e.message}). Start it with: verdict demo --web`);
    byId("kill").disabled = true;
    setTimeout(refresh, 2000);
  }
}

byId("kill").addEventListener("click", () => fetch("kill", { method: "POST" }));
refresh();
