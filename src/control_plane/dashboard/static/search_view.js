import {fetchJson} from "./api.js";
import {createBadge, createElement, createSelect, createTunnelLink, updateChildren} from "./dom.js";
import {formatBytes, formatQuantity, formatRate} from "./format.js";

const PAGE_SIZE = 50;
const DEBOUNCE_DELAY_MS = 100;
const FIELDS = "state,node,network,peer_id,committed_rate,inbound_bytes,outbound_bytes";
const STATES =
  {"": "Any state", "up": "Up", "down": "Down", "pending": "Pending", "recovering": "Recovering"};

/** @type {{heading: string, getCell: (tunnel: Tunnel) => Node | string, className?: string}[]} */
const COLUMNS = [
  {heading: "Tunnel", getCell: ({tenant, name}) => createTunnelLink(`${tenant}/${name}`)},
  {heading: "State", getCell: (row) => createBadge(row.state)},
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
 * @param {ViewContext} context
 * @returns {View}
 */
export function createSearchView(context) {
  const {identity, query} = context;
  const columns = COLUMNS.filter(({heading}) => heading !== "Node" || identity.tenant === null);
  const headings = columns.map(
    ({heading, className = ""}) => createElement("th", {scope: "col", class: className}, heading));
  const rows = createElement("tbody");
  const summary = createElement("span", {class: "muted", role: "status"});
  const nextLink = createElement("a", {hidden: ""}, "Next page");
  const element = createElement("div", {class: "stack"},
    createElement("h1", {}, "Tunnels"),
    createFilters(context),
    createElement("div", {class: "card results"},
      createElement("table", {},
        createElement("thead", {}, createElement("tr", {}, ...headings)), rows),
      createElement("footer", {}, summary, nextLink)));

  /** @param {Record<string, string>} parameters */
  const extendQuery =
    (parameters) => new URLSearchParams({...Object.fromEntries(query), ...parameters});

  /** @param {Tunnel} tunnel */
  const createRow = (tunnel) => createElement("tr", {}, ...columns.map(
    ({getCell, className = ""}) => createElement("td", {class: className}, getCell(tunnel))));

  /** @param {AbortSignal} signal */
  async function refreshData(signal) {
    /** @type {{items: Tunnel[], next_page_token: string | null}} */
    const {items, next_page_token: pageToken} =
      await fetchJson(`tunnels?${extendQuery({limit: String(PAGE_SIZE), fields: FIELDS})}`, signal);
    updateChildren(rows, items, createRow);
    const text = formatQuantity(items.length, "tunnel") + (pageToken ? " on this page" : "");
    if (summary.textContent !== text) summary.textContent = text;
    nextLink.hidden = !pageToken;
    nextLink.href = `#/tunnels?${extendQuery({page_token: pageToken || ""})}`;
  }

  return {title: "Tunnels", element, refreshIntervalMs: 5000, refreshData};
}
