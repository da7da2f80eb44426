// Numbers as text, and text as elements. Text from the cluster reaches the page only as text nodes.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCount = (count) => compactFormat.format(count);
export const formatInteger = (count) => Math.round(count).toLocaleString("en");
export const formatSeconds = (seconds) => (seconds > 0 && seconds < 1 ? `${formatCount(seconds * 1000)} ms` : `${formatCount(seconds)} s`);

export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

/** An unknown value is a dash, and never a zero. */
export function formatOptional(value, format = (known) => known) {
  return value === null || value === undefined ? "–" : format(value);
}

export function createElement(tag, attributes, ...children) {
  const isSvg = ["svg", "line", "text", "path"].includes(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Leaves equal children in place, so that their text stays selected. */
export function updateChildren(id, children) {
  const parent = document.getElementById(id);
  const isEqual = (child, index) => child.isEqualNode(parent.children[index]);
  if (children.length !== parent.children.length || !children.every(isEqual)) parent.replaceChildren(...children);
}
