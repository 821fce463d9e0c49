// Small elements that several panels use.

import { el } from "./dom.js";
import { linkTo } from "./link.js";

export const dim = (text) => el("span.dim", text);
export const row = (...parts) => el(".row", ...parts);
export const phrases = (...parts) => parts.filter(Boolean).join(" · ");
export const orElse = (items, text) => (items.length ? items : [el("p.empty", text)]);

// A long name is cut in the middle, so that a version keeps its tag.
export function name(text) {
  const cut = Math.max(text.includes(":") ? text.lastIndexOf(":") : text.length - 6, text.length - 20, 0);
  return Object.assign(el("span.name", cut > 0 && el("span", text.slice(0, cut)), text.slice(cut)), { title: text });
}

export function link(change, spec, ...children) {
  return Object.assign(el(spec ? `a.${spec}` : "a", ...children), { href: linkTo(change) });
}

export function marked(node, current) {
  if (current) node.setAttribute("aria-current", "true");
  return node;
}
