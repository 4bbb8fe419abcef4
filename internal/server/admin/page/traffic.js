// The tiles and the latency chart. Nodes give running totals; rates and
// percentiles come from the difference between two overviews.
import {$, html, svg, number, duration} from './dom.js';

const counters = ['committed', 'not_applied', 'unknown', 'reads', 'refused'];
const longest = 120e3, shortest = 20e3; // milliseconds on a chart
let points = [], before;

const sum = (list, f) => list.reduce((total, x) => total + f(x), 0);

// quantile assumes that a bucket's requests are spread evenly over it.
function quantile(q, counts, bounds) {
  let rank = q * sum(counts, n => n);
  if (rank === 0) return undefined;
  for (const [i, upper] of bounds.entries()) {
    const lower = bounds[i - 1] ?? 0;
    if (rank <= counts[i]) return lower + (upper - lower) * rank / counts[i];
    rank -= counts[i];
  }
  return bounds.at(-1);
}

// between leaves out the nodes that missed an overview or have restarted since.
function between(old, now) {
  const pairs = Object.entries(now.vitals).map(([name, v]) => [old.vitals[name], v]).filter(([a, b]) => a?.started === b.started);
  const buckets = name => [...now.bounds_ms, Infinity].map((_, i) => sum(pairs, ([a, b]) => b[name][i] - a[name][i]));
  const writes = buckets('write_latency');
  const point = {
    at: now.at,
    pending: sum(pairs, ([, b]) => b.pending),
    writeP50: quantile(.5, writes, now.bounds_ms),
    writeP99: quantile(.99, writes, now.bounds_ms),
    readP99: quantile(.99, buckets('read_latency'), now.bounds_ms),
  };
  for (const name of counters) point[name] = sum(pairs, ([a, b]) => b[name] - a[name]) * 1000 / (now.at - old.at);
  return point;
}

// trace returns the SVG path of a series across box, with gaps where it has no value.
function trace(box, name, y) {
  const end = points.at(-1).at, span = Math.max(shortest, end - points[0].at), width = box.clientWidth;
  return points.map((p, i) => p[name] === undefined ? '' :
    `${points[i - 1]?.[name] === undefined ? 'M' : 'L'}${width * (1 - (end - p.at) / span)},${y(p[name])}h0`).join('');
}

function drawTile(name, unit, note) {
  const box = $(`#${name} .plot`), height = box.clientHeight, top = Math.max(1, ...points.map(p => p[name]));
  const line = trace(box, name, v => height - 3 - (height - 6) * v / top);
  box.replaceChildren(svg('svg', {},
    svg('path', {class: 'area', d: `${line}V${height}H${parseFloat(line.slice(1))}z`}),
    svg('path', {class: 'line', d: line})));
  $(`#${name} b`).replaceChildren(number(points.at(-1)[name]), html('small', {}, unit));
  $(`#${name} p`).textContent = note;
}

// drawLatency uses a logarithmic scale that starts at 0.1 ms.
function drawLatency() {
  const box = $('#latency .plot'), height = box.clientHeight, series = {readP99: 'info', writeP50: 'good', writeP99: 'warn'};
  const worst = Math.max(10, ...points.flatMap(p => [p.writeP99 ?? 0, p.readP99 ?? 0]));
  const decades = Math.ceil(Math.log10(worst)) + 1;
  const y = ms => height * (1 - Math.max(0, Math.log10(ms) + 1) / decades);
  const rules = Array.from({length: decades + 1}, (_, i) => 10 ** (i - 1));
  box.replaceChildren(svg('svg', {},
    ...rules.map(ms => svg('path', {class: 'rule', d: `M0,${y(ms)}H${box.clientWidth}`})),
    ...rules.map(ms => svg('text', {x: -8, y: y(ms) + 4}, duration(ms))),
    ...Object.entries(series).map(([name, tone]) => svg('path', {class: `line ${tone}`, d: trace(box, name, y)}))));
}

export function drawTraffic(now) {
  const old = before;
  before = now;
  if (!old || old.at >= now.at) return;
  points = [...points.filter(p => now.at - p.at <= longest), between(old, now)];

  const vitals = Object.values(now.vitals), total = name => number(sum(vitals, v => v[name]));
  for (const name of ['committed', 'not_applied', 'unknown']) drawTile(name, '/s', `${total(name)} in all`);
  drawTile('reads', '/s', `${total('refused')} refused in all`);
  const oldest = Math.max(0, ...vitals.map(v => v.oldest_ms));
  drawTile('pending', '', points.at(-1).pending ? `the oldest for ${duration(oldest)}` : '');
  drawLatency();
}
