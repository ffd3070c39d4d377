import {createCard, createElement, createSelect, getNodeAddress, setChildren} from "./dom.js";
import {formatCount, formatPercent, formatQuantity, formatRate} from "./format.js";

const MAX_LABELLED_NODE_COUNT = 32;
export const HIGH_UTILIZATION = 0.9;
const HIGHLIGHT_DURATION_MS = 3000;
const HINT = "Point at a node, or use the arrow keys. Select it to list its tunnels.";
/** @type {Record<string, number>} */
const KEY_STEPS =
  {ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1, Home: -Infinity, End: Infinity};

const compareNames = new Intl.Collator("en", {numeric: true}).compare;

/** @typedef {"utilization" | "committed_utilization" | "tunnel_count"} NodeMetric */
/** @typedef {{node: PoolNode, link: HTMLAnchorElement}} NodeCell */

/** @param {PoolNode} node */
function describeNode(node) {
  return `${node.name} in ${node.failure_domain}: ${node.state}, ` +
    `${formatQuantity(node.tunnel_count, "tunnel")}, ${formatRate(node.rate)}, ` +
    `load ${formatPercent(node.utilization)}, ` +
    `committed ${formatPercent(node.committed_utilization)}`;
}

/** Every node, grouped by failure domain. The map is one tab stop. */
export class PoolMap {
  constructor() {
    /** @type {Map<string, NodeCell>} */
    this.cells = new Map();
    /** @type {Map<string, HTMLElement>} */
    this.domains = new Map();
    this.grid = createElement("div", {class: "pool-map"});
    this.detail = createElement("p", {class: "node-detail muted"}, HINT);
    this.scaleEnd = createElement("span");
    this.metricSelect = createSelect("Color nodes by", {
      utilization: "Measured load", committed_utilization: "Commitments", tunnel_count: "Tunnels",
    }, () => this.drawCells());
    const legend = createElement("div", {class: "legend"},
      createElement("span", {class: "scale"}, "0", createElement("i"), this.scaleEnd),
      createElement("span", {class: "key high"}, `Over ${formatPercent(HIGH_UTILIZATION)}`),
      createElement("span", {class: "key inactive"}, "Joining or draining"),
      createElement("span", {class: "key failed"}, "Failed"));
    this.element = createCard(
      "Nodes by failure domain", [legend, this.metricSelect], this.grid, this.detail);
    for (const type of ["pointerover", "pointerleave", "focusin", "focusout"]) {
      this.grid.addEventListener(type, () => this.drawDetail());
    }
    this.grid.addEventListener("keydown", (event) => this.moveFocus(event));
  }

  /** @param {PoolNode[]} nodes */
  setNodes(nodes) {
    this.cells = new Map(nodes.map((node) => {
      const {link} = this.cells.get(node.name) || {link: createElement(
        "a", {"href": getNodeAddress(node.name), "data-name": node.name, "tabindex": -1})};
      return [node.name, {node, link}];
    }));
    this.drawDomains();
    this.drawCells();
    this.drawDetail();
  }

  /** @param {string[]} names */
  highlightNodes(names) {
    const boxShadow = ["0 0 0 2px var(--transfer)", "0 0 0 2px transparent"];
    for (const name of names) {
      const cell = this.cells.get(name);
      if (cell) cell.link.animate({boxShadow}, HIGHLIGHT_DURATION_MS);
    }
  }

  drawDomains() {
    /** @type {Map<string, HTMLElement[]>} */
    const domainLinks = new Map();
    const sortedCells = [...this.cells.values()].sort(({node: left}, {node: right}) =>
      compareNames(left.failure_domain, right.failure_domain) ||
      compareNames(left.name, right.name));
    for (const {node, link} of sortedCells) {
      domainLinks.set(node.failure_domain, [...domainLinks.get(node.failure_domain) || [], link]);
    }
    this.domains = new Map([...domainLinks].map(([name, links]) => {
      const domain =
        this.domains.get(name) || createElement("div", {"role": "group", "aria-label": name});
      setChildren(domain, links);
      return [name, domain];
    }));
    setChildren(this.grid, [...this.domains.values()]);
    this.grid.classList.toggle("labelled", sortedCells.length <= MAX_LABELLED_NODE_COUNT);
    if (sortedCells.length > 0 && sortedCells.every(({link}) => link.tabIndex < 0)) {
      sortedCells[0].link.tabIndex = 0;
    }
  }

  drawCells() {
    const metric = /** @type {NodeMetric} */ (this.metricSelect.value);
    const cells = [...this.cells.values()];
    const isCount = metric === "tunnel_count";
    const maxValue = isCount ? Math.max(1, ...cells.map(({node}) => node.tunnel_count)) : 1;
    const formatValue = isCount ? formatCount : formatPercent;
    this.scaleEnd.textContent = formatValue(maxValue);
    for (const {node, link} of cells) {
      // The square root keeps the differences between lightly loaded nodes visible.
      const level = Math.sqrt(Math.min(node[metric] / maxValue, 1));
      link.style.setProperty("--level", `${Math.round(100 * level)}%`);
      link.classList.toggle("high", !isCount && node[metric] > HIGH_UTILIZATION);
      link.dataset.state = node.state;
      link.dataset.value = node.state === "active" ? formatValue(node[metric]) : node.state;
      link.setAttribute("aria-label", describeNode(node));
    }
  }

  drawDetail() {
    const link = this.grid.querySelector("a:hover") || this.grid.querySelector("a:focus");
    this.detail.textContent = link ? link.getAttribute("aria-label") : HINT;
  }

  /** @param {KeyboardEvent} event */
  moveFocus(event) {
    const step = KEY_STEPS[event.key];
    if (!step || event.altKey) return;
    event.preventDefault();
    const links = [...this.grid.querySelectorAll("a")];
    const index = links.findIndex((link) => link === event.target) + step;
    const nextLink = links[Math.max(0, Math.min(index, links.length - 1))];
    for (const link of links) link.tabIndex = link === nextLink ? 0 : -1;
    nextLink.focus();
  }
}
