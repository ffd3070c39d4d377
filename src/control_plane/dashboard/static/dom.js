// Element construction. A string always becomes a text node, so no input is parsed as markup.

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

/** @type {WeakMap<Element, string>} */
const childKeys = new WeakMap();

/**
 * Gives parent one child for each item. The child of an unchanged item stays, with any selected
 * text, and the keyboard focus passes from a replaced link to one with the same address.
 * @template T
 * @param {Element} parent
 * @param {T[]} items
 * @param {(item: T) => Element} createChild
 */
export function updateChildren(parent, items, createChild) {
  const focusedElement = document.activeElement;
  const oldChildren = new Map([...parent.children].map((child) => [childKeys.get(child), child]));
  setChildren(parent, items.map((item) => {
    const key = JSON.stringify(item);
    const child = oldChildren.get(key) || createChild(item);
    oldChildren.delete(key);
    childKeys.set(child, key);
    return child;
  }));
  if (focusedElement instanceof HTMLAnchorElement && !focusedElement.isConnected) {
    const link = [...parent.querySelectorAll("a")].find(({href}) => href === focusedElement.href);
    if (link) link.focus({preventScroll: true});
  }
}

/**
 * Unlike replaceChildren(), it does not detach a child that keeps its order.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function setChildren(parent, children) {
  const retainedChildren = new Set(children);
  for (const child of [...parent.children]) {
    if (!retainedChildren.has(child)) child.remove();
  }
  children.forEach((child, index) => {
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index]);
  });
}

/**
 * @param {string} title
 * @param {Node[]} controls
 * @param {Node[]} content
 */
export function createCard(title, controls, ...content) {
  const header = createElement("header", {}, createElement("h2", {}, title), ...controls);
  return createElement("section", {"class": "card", "aria-label": title}, header, ...content);
}

/** @param {{label: string, value: string, detail: string, className?: string}} statistic */
export function createStatistic({label, value, detail, className = ""}) {
  return createElement("div", {class: "card statistic"},
    createElement("span", {class: "muted"}, label),
    createElement("strong", {class: className}, value),
    createElement("span", {class: "muted", title: detail}, detail));
}

/** @param {Tunnel} tunnel */
export function getTunnelStatus({state, coverage}) {
  return state === "up" && coverage === "partial" ? "partial" : state;
}

/** @param {string} state */
export function createBadge(state) {
  return createElement("span", {"class": "badge", "data-state": state}, state);
}

/** @param {string} name As TENANT/NAME. */
export function createTunnelLink(name) {
  return createElement("a", {href: `#/tunnels/${name}`}, name);
}

/** @param {string} name */
export const getNodeAddress = (name) => `#/tunnels?${new URLSearchParams({node: name})}`;

/**
 * @param {string} label
 * @param {Record<string, string>} options The text of each value.
 * @param {() => void} handleChange
 */
export function createSelect(label, options, handleChange) {
  const select = createElement("select", {"aria-label": label},
    ...Object.entries(options).map(([value, text]) => createElement("option", {value}, text)));
  select.addEventListener("change", handleChange);
  return select;
}
