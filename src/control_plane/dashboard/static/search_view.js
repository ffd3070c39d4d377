import {fetchJson} from "./api.js";
import {
  createBadge, createElement, createSelect, createTunnelLink, getTunnelStatus, updateChildren,
} from "./dom.js";
import {formatBytes, formatCount, formatQuantity, formatRate} from "./format.js";

const PAGE_SIZE = 50;
const DEBOUNCE_DELAY_MS = 100;
const FIELDS =
  "state,coverage,node,network,peer_id,committed_rate,inbound_bytes,outbound_bytes";
const STATES =
  {"": "Any state", "up": "Up", "down": "Down", "pending": "Pending", "recovering": "Recovering"};

/** @type {{heading: string, getCell: (tunnel: Tunnel) => Node | string, className?: string}[]} */
const COLUMNS = [
  {heading: "Tunnel", getCell: ({tenant, name}) => createTunnelLink(`${tenant}/${name}`)},
  {heading: "State", getCell: (row) => createBadge(getTunnelStatus(row))},
  {heading: "Node", getCell: (row) => row.node || "–"},
  {heading: "Network", getCell: (row) => row.network},
  {heading: "Peer identity", getCell: (row) => row.peer_id},
  {heading: "Committed", getCell: (row) => formatRate(row.committed_rate), className: "number"},
  {heading: "Inbound", getCell: (row) => formatBytes(row.inbound_bytes), className: "number"},
  {heading: "Outbound", getCell: (row) => formatBytes(row.outbound_bytes), className: "number"},
];

/**
 * Returns the controls of the filters, which keep context.query and the page's address current.
 * @param {ViewContext} context
 */
function createFilters({identity, query, requestRefresh}) {
  /** @param {string} label */
  const createInput = (label) => createElement(
    "input", {"type": "search", "aria-label": label, "placeholder": label, "maxlength": 253});
  const controls = {
    search: createInput("Search by tenant or tunnel name"),
    ...identity.tenant === null && {node: createInput("Node")},
    state: createSelect("State", STATES, applyFilters),
  };

  function applyFilters() {
    if (!controls.search.isConnected) return;
    query.delete("page_token");
    for (const [name, control] of Object.entries(controls)) {
      query.set(name, control.value.trim());
      if (!query.get(name)) query.delete(name);
    }
    history.replaceState(null, "", `#/tunnels?${query}`);
    requestRefresh();
  }

  let debounceTimer = 0;
  for (const [name, control] of Object.entries(controls)) {
    control.value = query.get(name) || "";
    if (control === controls.state) continue;
    control.addEventListener("input", () => {
      clearTimeout(debounceTimer);
      debounceTimer = setTimeout(applyFilters, DEBOUNCE_DELAY_MS);
    });
  }
  return createElement("div", {class: "filters", role: "search"}, ...Object.values(controls));
}

/**
 * Returns the API's filter for the node with this name, or else for those whose names contain text.
 * @param {string} text
 * @param {AbortSignal} signal
 */
async function resolveNodeFilter(text, signal) {
  /** @type {Pool} */
  const {nodes} = await fetchJson("pool", signal);
  const part = text.toLowerCase();
  const names = nodes.map((node) => node.name.toLowerCase()).filter((name) => name.includes(part));
  return names.length === 0 || names.includes(part) ? text : names.join(",");
}

/** @param {TunnelPage} page */
function describePage({items, offset, total_count: totalCount}) {
  const total = formatQuantity(totalCount, "tunnel");
  if (items.length === totalCount || items.length === 0) return total;
  return `${formatCount(offset + 1)}–${formatCount(offset + items.length)} of ${total}`;
}

/**
 * @param {ViewContext} context
 * @returns {View}
 */
export function createSearchView(context) {
  const {identity, query} = context;
  // An operator may have sent the address, but a tenant sees no nodes.
  if (identity.tenant !== null) query.delete("node");
  const columns = COLUMNS.filter(({heading}) => heading !== "Node" || identity.tenant === null);
  const headings = columns.map(
    ({heading, className = ""}) => createElement("th", {scope: "col", class: className}, heading));
  const rows = createElement("tbody");
  const summary = createElement("span", {class: "muted", role: "status"});
  const previousLink = createElement("a", {hidden: "", rel: "prev"}, "Previous page");
  const nextLink = createElement("a", {hidden: "", rel: "next"}, "Next page");
  const element = createElement("div", {class: "stack"},
    createElement("h1", {}, "Tunnels"),
    createFilters(context),
    createElement("div", {class: "card results"},
      createElement("table", {},
        createElement("thead", {}, createElement("tr", {}, ...headings)), rows),
      createElement("footer", {}, summary, previousLink, nextLink)));
  let shownQueryText = "";

  /** @param {Record<string, string>} parameters */
  const extendQuery =
    (parameters) => new URLSearchParams({...Object.fromEntries(query), ...parameters});

  /** @param {Tunnel} tunnel */
  const createRow = (tunnel) => createElement("tr", {}, ...columns.map(
    ({getCell, className = ""}) => createElement("td", {class: className}, getCell(tunnel))));

  /**
   * @param {HTMLAnchorElement} link
   * @param {string | null} pageToken
   */
  function setPageLink(link, pageToken) {
    link.hidden = !pageToken;
    link.href = `#/tunnels?${extendQuery({page_token: pageToken || ""})}`;
  }

  /** @param {AbortSignal} signal */
  async function refreshData(signal) {
    const parameters = extendQuery({limit: String(PAGE_SIZE), fields: FIELDS, count: "true"});
    const nodeText = parameters.get("node");
    if (nodeText) parameters.set("node", await resolveNodeFilter(nodeText, signal));
    /** @type {TunnelPage} */
    const page = await fetchJson(`tunnels?${parameters}`, signal);
    updateChildren(rows, page.items, createRow);
    shownQueryText = String(query);
    const text = describePage(page);
    if (summary.textContent !== text) summary.textContent = text;
    setPageLink(previousLink, page.previous_page_token);
    setPageLink(nextLink, page.next_page_token);
  }

  function markOutdated() {
    if (shownQueryText === String(query)) return;
    rows.replaceChildren();
    summary.textContent = "";
    for (const link of [previousLink, nextLink]) setPageLink(link, null);
  }

  return {title: "Tunnels", element, refreshIntervalMs: 5000, refreshData, markOutdated};
}
