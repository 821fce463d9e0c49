// Building the page. Strings only ever become text nodes, so no name can become markup.

export const byId = (id) => document.getElementById(id);

export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const node = document.createElement(tag || "div");
  if (classes.length) node.className = classes.join(" ");
  node.append(...children.filter((child) => child !== null && child !== false && child !== undefined));
  return node;
}

export function styled(node, style) {
  Object.assign(node.style, style);
  return node;
}

export const dot = (colour) => styled(el("span.dot"), { background: `var(--${colour})` });

export function bar(total, ...parts) {
  const part = ([amount, colour]) =>
    styled(el("span"), { width: `${total ? (100 * amount) / total : 0}%`, background: `var(--${colour})` });
  return el(".bar", ...parts.map(part));
}

// Changes only what differs, which keeps focus, selection, clicks and transitions through a refresh.
export function show(parent, children) {
  const old = [...parent.childNodes];
  children.forEach((next, index) => {
    const node = old[index];
    if (!node) parent.append(next);
    else if (node.nodeName !== next.nodeName) node.replaceWith(next);
    else if (node.nodeType === Node.TEXT_NODE) node.data === next.data || (node.data = next.data);
    else if (!node.isEqualNode(next)) update(node, next);
  });
  old.slice(children.length).forEach((node) => node.remove());
}

function update(node, next) {
  for (const { name } of [...node.attributes]) if (!next.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of next.attributes) {
    if (name === "style") node.style.cssText = next.style.cssText;
    else node.setAttribute(name, value);
  }
  show(node, [...next.childNodes]);
}
