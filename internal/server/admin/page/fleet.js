// The grids of groups and nodes. Pointing at a cell dims those it has nothing to do with.
import {$, html, count, groupName, groupLabel} from './dom.js';

const roomy = 24; // beyond this many nodes, each is a small square
let cells = new Map(), pointed;

const list = (label, names) => names?.length ? ` ${label}: ${names.join(', ')}.` : '';

function groupCell(g) {
  const moving = g.learners?.length || g.intended?.some(name => !g.voters.includes(name));
  const lagging = g.lagging.filter(name => !g.down.includes(name));
  return {
    key: `group ${g.id}`,
    tone: !g.leader ? 'bad' : moving ? 'move' : g.down.length || lagging.length ? 'warn' : 'good',
    content: [html('span', {}, groupLabel(g.id)), html('b', {}, g.leader || 'none')],
    related: [...g.voters, ...g.learners ?? []].map(name => `node ${name}`),
    detail: `In term ${g.term}, ${groupName(g.id)} has ${g.leader ? `${count(g.keys, 'key')} and is led by ${g.leader}` : 'no leader'}.` +
      list('Voters', g.voters) + list('Learners', g.learners) + list('Down', g.down) + list('Lagging', lagging) +
      (moving ? list('Intended', g.intended) : ''),
  };
}

function nodeCell(n, groups) {
  const state = !n.up ? 'no answer' : n.trouble ? 'disk trouble' : `leads ${n.leaders} of ${n.replicas}`;
  return {
    key: `node ${n.name}`,
    tone: !n.up ? 'bad' : n.trouble ? 'warn' : n.draining ? 'move' : n.leaders ? 'good lead' : 'good',
    content: [html('b', {}, n.name), html('span', {}, n.addr), html('span', {}, state)],
    related: groups.filter(g => g.related.includes(`node ${n.name}`)).map(g => g.key),
    detail: [n.name, n.zone, n.addr, n.release?.name, state, n.draining && 'draining', n.trouble].filter(Boolean).join(' · '),
  };
}

function highlight() {
  const focus = cells.get(pointed);
  for (const c of cells.values()) c.element.classList.toggle('unrelated', !!focus && c !== focus && !focus.related.includes(c.key));
  $('#detail').textContent = focus?.detail ?? 'Point at a group or a node to see its replicas.';
}

document.addEventListener('pointerover', event => {
  pointed = event.target.closest('.cell')?.dataset.key;
  highlight();
});

export function drawFleet(status) {
  const groups = [...status.groups, status.placement].map(groupCell), nodes = status.nodes.map(n => nodeCell(n, groups));
  cells = new Map([...groups, ...nodes].map(c => [c.key, c]));
  for (const c of cells.values()) c.element = html('div', {class: `cell ${c.tone}`, 'data-key': c.key, title: c.detail}, ...c.content);
  $('#groups').replaceChildren(...groups.map(c => c.element));
  $('#nodes').replaceChildren(...nodes.map(c => c.element));
  $('#nodes').classList.toggle('dense', nodes.length > roomy);
  highlight();
}
