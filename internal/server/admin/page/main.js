import {$, html, count} from './dom.js';
import {drawBusiest} from './busiest.js';
import {drawEvents} from './events.js';
import {drawFleet} from './fleet.js';
import {drawTraffic} from './traffic.js';

async function get(path) {
  const response = await fetch(path, {signal: AbortSignal.timeout(10e3)});
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

function announce(tone, text) {
  const summary = $('#summary');
  if (summary.textContent !== text) Object.assign(summary, {className: tone, textContent: text});
}

function summarise({nodes, groups, placement, paused}) {
  const up = nodes.filter(n => n.up).length, led = groups.filter(g => g.leader).length;
  const troubled = nodes.filter(n => n.trouble).length;
  const notes = [troubled && `disk trouble on ${count(troubled, 'node')}`, !placement.leader && 'placement is down'].filter(Boolean);
  announce(led < groups.length ? 'bad' : up < nodes.length || notes.length ? 'warn' : 'good', [
    `${led} of ${count(groups.length, 'group')} led`, `${up} of ${count(nodes.length, 'node')} up`,
    ...notes, ...paused ? ['placement is paused'] : [],
  ].join(' · '));
}

// duration writes nanoseconds in the largest unit that divides them.
function duration(ns) {
  const [unit, size] = [['h', 3600e9], ['min', 60e9], ['s', 1e9]].find(([, size]) => ns % size === 0) ?? ['ms', 1e6];
  return `${ns / size} ${unit}`;
}

// releases counts the nodes that run each release.
function releases(nodes) {
  const names = nodes.filter(n => n.release).map(n => n.release.name ?? 'an unnamed release');
  return [...new Set(names)].map(name => `${name} on ${count(names.filter(other => other === name).length, 'node')}`);
}

function drawSettings({settings: s, level, nodes}) {
  $('#settings').textContent = s ? [
    `election timeout ${duration(s.election_timeout_ns)}`, `grace ${duration(s.grace_ns)}`, `retention ${duration(s.retention_ns)}`,
    s.replace_after_ns ? `dead nodes replaced after ${duration(s.replace_after_ns)}` : 'dead nodes never replaced',
    `level ${level}`, ...releases(nodes),
  ].join(' · ') : '';
}

// drawOutages leaves unchanged text alone, so that a command in it can be selected and copied.
function drawOutages({outages = []}) {
  const section = $('#outages');
  const parts = outages.flatMap(o => [
    html('h2', {}, `No leader in ${o.label}`),
    html('p', {}, html('b', {}, 'Why: '), `${o.why}.`),
    html('p', {}, html('b', {}, 'What to do: '), o.advice),
  ]);
  if (section.textContent !== parts.map(p => p.textContent).join('')) section.replaceChildren(...parts);
  section.hidden = !outages.length;
}

// refresh asks for nothing while the page is hidden: each overview costs a call to every node.
async function refresh() {
  let wait = 500;
  try {
    if (document.hidden) return;
    const overview = await get('overview');
    $('main').classList.remove('stale');
    $('#origin').textContent = `cluster ${overview.cluster}, as seen from ${overview.self}`;
    for (const draw of [summarise, drawSettings, drawOutages, drawFleet, drawTraffic, drawBusiest, drawEvents]) draw(overview);
    wait = overview.refresh_ms;
  } catch (error) {
    $('main').classList.add('stale');
    announce('bad', `No news from this node: ${error.message}`);
  } finally {
    setTimeout(refresh, wait);
  }
}

const tones = {'committed': 'good', 'not-applied': 'warn', 'unknown': 'bad'};

// lookUp never leaves one ID's answer under another ID.
async function lookUp(event) {
  event.preventDefault();
  const id = $('#id').value.trim();
  $('#findings').replaceChildren();
  const findings = await get(`lookup?id=${encodeURIComponent(id)}`).catch(error => [{outcome: 'error', detail: error.message}]);
  if (id !== $('#id').value.trim()) return;
  $('#findings').replaceChildren(...findings.map(f =>
    html('p', {}, html('span', {class: `badge ${tones[f.outcome] ?? ''}`}, f.outcome), ' ', f.detail)));
}

$('#lookup').addEventListener('submit', lookUp);
$('#id').addEventListener('input', () => $('#findings').replaceChildren());
refresh();
