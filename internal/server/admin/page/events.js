// Recent elections and moves. What happened together shares a line.
import {$, html, count, groupName, groupLabel} from './dom.js';

const kinds = {
  'election': {badge: 'election', tone: 'info', verb: 'won'},
  'add-learner': {badge: 'added', tone: 'move', verb: 'joined'},
  'promote': {badge: 'promoted', tone: 'move', verb: 'gained a vote in'},
  'remove': {badge: 'removed', tone: 'move', verb: 'left'},
};
const together = 1000, kept = 1000, named = 4;
let events = []; // newest first; they outlast the node that told of them

function line(run, nameOf) {
  const {badge, tone, verb} = kinds[run[0].kind];
  const nodes = new Set(run.map(e => nameOf(e.node))), groups = new Set(run.map(e => e.group));
  const who = nodes.size > named ? count(nodes.size, 'node') : new Intl.ListFormat('en-GB').format([...nodes].sort());
  const where = groups.size > 1 ? count(groups.size, 'group') : groupName(run[0].group);
  return html('li', {title: run.map(e => `${groupLabel(e.group)}: ${nameOf(e.node)}, term ${e.term}`).join('\n')},
    html('time', {}, new Date(run[0].at).toLocaleTimeString('en-GB')),
    html('span', {class: `badge ${tone}`}, badge),
    html('span', {}, `${who} ${verb} ${where}`));
}

export function drawEvents(overview) {
  const all = [...events, ...Object.values(overview.vitals).flatMap(v => v.events ?? [])];
  events = [...new Map(all.map(e => [JSON.stringify(e), e])).values()].sort((a, b) => b.at - a.at).slice(0, kept);
  const runs = [], latest = {};
  for (const e of events) {
    if (!(latest[e.kind]?.[0].at - e.at < together)) runs.push(latest[e.kind] = []);
    latest[e.kind].push(e);
  }
  const names = new Map(overview.nodes.map(n => [n.id, n.name]));
  $('#events').replaceChildren(...runs.map(run => line(run, id => names.get(id) ?? `node ${id}`)));
}
