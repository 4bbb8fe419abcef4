// Holds, confirms and releases seats. See ../README.md.
import { Verdict, newId } from "verdict-client";

/** @param {string} what @param {import("verdict-client").Outcome} outcome */
function say(what, outcome) {
  console.log(`${what}:`, outcome.status === "unknown" ? "pending" : outcome.won ? "yes" : "no");
}

const v = new Verdict(process.argv[2]);
const section = newId(); // a new one for each run
const [a1, a2] = [`{${section}}:1`, `{${section}}:2`];
say("ann holds two seats", await v.hold([a1, a2], "held:ann", 600_000));
say("bob holds the second", await v.hold([a2], "held:bob", 600_000));
say("ann buys the first", await v.confirm([a1], "held:ann", "sold:ann"));
say("ann lets the second go", await v.release([a2], "held:ann"));
console.log("seats:", ...(await v.get(a1, a2)).map((value) => value ?? "free"));
v.close();
