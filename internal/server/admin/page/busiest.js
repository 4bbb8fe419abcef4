// The busiest tags and groups, each with its share of all traffic.
import {$, html, number} from './dom.js';

const shown = 6;

/** @typedef {{reads: number, writes: number}} Count */

/** @param {Count} count */
const sum = count => count.reads + count.writes;

/**
 * @param {string} name
 * @param {string} note
 * @param {Count} count
 * @param {Count} total
 */
function row(name, note, count, total) {
  const share = sum(count) / sum(total);
  const item = html('li', {title: `${name}: ${number(count.reads)} keys read and ${number(count.writes)} writes a second`},
    html('b', {}, name), html('span', {class: 'faint'}, note),
    html('span', {}, `${number(sum(count))}/s`), html('span', {}, `${Math.round(100 * share)}%`));
  item.style.setProperty('--share', `${100 * share}%`);
  return item;
}

/** @param {{top: {total: Count, tags: (Count & {tag: string, group: number})[], groups: (Count & {group: number, leader: string})[]}}} overview */
export function drawBusiest({top: {total, tags, groups}}) {
  $('#busy-tags').replaceChildren(...tags.slice(0, shown).map(t => row(t.tag, `group ${t.group}`, t, total)));
  $('#busy-groups').replaceChildren(...groups.slice(0, shown).map(g => row(`group ${g.group}`, g.leader || 'no leader', g, total)));
}
