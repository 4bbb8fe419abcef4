export const $ = selector => document.querySelector(selector);

function build(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children); // as text, never as markup
  return node;
}

export const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const number = n => n.toLocaleString('en', {maximumFractionDigits: n < 10 ? 1 : 0});
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;
export const duration = ms => ms < 1000 ? `${number(ms)} ms` : `${number(ms / 1000)} s`;

const placement = 65535;
export const groupName = id => id === placement ? 'the placement group' : `group ${id}`;
export const groupLabel = id => id === placement ? 'map' : id;
