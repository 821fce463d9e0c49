// Small elements that several panels use.

import { el } from "./dom.js";
import { linkTo } from "./link.js";

export const dim = (text) => el("span.dim", text);
export const row = (...parts) => el(".row", ...parts);
export const phrases = (...parts) => parts.filter(Boolean).join(" · ");
export const orElse = (items, text) => (items.length ? items : [el("p.empty", text)]);

// Names may differ in any part, so a long one wraps and is never cut.
export const name = (text) => Object.assign(el("span.name", text), { title: text });

export function link(change, spec, ...children) {
  return Object.assign(el(spec ? `a.${spec}` : "a", ...children), { href: linkTo(change) });
}

export function marked(node, current) {
  if (current) node.setAttribute("aria-current", "true");
  return node;
}
