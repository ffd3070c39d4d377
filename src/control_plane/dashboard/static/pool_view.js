import {fetchJson} from "./api.js";
import {TimeChart} from "./chart.js";
import {
  createBadge, createCard, createElement, createSelect, createStatistic, createTunnelLink,
  updateChildren,
} from "./dom.js";
import {
  formatCount, formatDecimal, formatPercent, formatQuantity, formatRate, formatTime,
} from "./format.js";
import {HIGH_UTILIZATION, PoolMap} from "./pool_map.js";

const DEMAND_SERIES = [
  {label: "Active nodes", className: "series-limit"},
  {label: "Committed", className: "series-secondary"},
  {label: "Measured", className: "series-primary"},
];

const NO_DATA_TEXT = "No current data";
const UNKNOWN_READINESS = {label: "Cluster", value: "Unknown", detail: NO_DATA_TEXT};

/**
 * Only active nodes are capacity: the tunnels of the others are leaving them.
 * @param {Pool} pool
 */
function describeLoad(pool) {
  const nodeCount = pool.active_node_count;
  if (nodeCount === 0) return {value: "–", className: "warning", detail: "No node is active"};
  const maxUtilization = Math.max(...pool.nodes.map((node) => node.utilization));
  return {
    value: formatPercent(pool.measured_demand / nodeCount),
    className: maxUtilization > HIGH_UTILIZATION ? "warning" : "",
    detail: `${formatPercent(pool.committed_demand / nodeCount)} committed, ` +
      `busiest node ${formatPercent(maxUtilization)}`,
  };
}

/** @param {Pool} pool */
function describeNodes({nodes, active_node_count: activeCount}) {
  /** @param {string} state */
  const selectNodes = (state) => nodes.filter((node) => node.state === state);
  const domainCount = new Set(selectNodes("active").map((node) => node.failure_domain)).size;
  const otherCounts = [...new Set(nodes.map((node) => node.state))]
    .filter((state) => state !== "active").map((state) => `${selectNodes(state).length} ${state}`);
  return {
    value: formatCount(activeCount),
    detail: [`in ${formatQuantity(domainCount, "failure domain")}`, ...otherCounts].join(", "),
  };
}

/**
 * @param {ClusterStatus} cluster
 * @param {Pool} pool
 * @param {Frontend[]} frontends
 */
function describeReadiness(cluster, pool, frontends) {
  const members = `${formatQuantity(cluster.controllers.length, "controller")}, ` +
    formatQuantity(cluster.frontends.length, "front end");
  if (cluster.is_ready) return {value: "Ready", className: "good", detail: members};
  const detail = cluster.unready_reasons.join("; ");
  // Only this controller misses an unresponsive member, as while it reconnects after a pause.
  const canForward = frontends.some(({state}) => ["active", "unresponsive"].includes(state)) &&
    pool.nodes.some(({state}) => ["active", "draining", "unresponsive"].includes(state));
  return canForward ?
    {value: "Degraded", className: "warning", detail} : {value: "Down", className: "error", detail};
}

/**
 * @param {ClusterStatus} cluster
 * @param {Pool} pool
 * @param {Frontend[]} frontends
 */
function listStatistics(cluster, pool, frontends) {
  return [
    {label: "Cluster", ...describeReadiness(cluster, pool, frontends)},
    {label: "Active nodes", ...describeNodes(pool)},
    {label: "Tunnels", value: formatCount(cluster.tunnel_count),
      detail: `of ${formatQuantity(cluster.tenant_count, "tenant")}`},
    {label: "Traffic", value: formatRate(pool.rate), detail: "in both directions"},
    {label: "Load", ...describeLoad(pool)},
  ];
}

/**
 * Returns a disclosure that loads the names of the tunnels when it is opened.
 * @param {Transfer} transfer
 */
function createTunnelList(transfer) {
  const names = createElement("div");
  const details = createElement("details", {},
    createElement("summary", {}, formatQuantity(transfer.tunnel_count, "tunnel")), names);
  details.addEventListener("toggle", async () => {
    if (!details.open) return;
    try {
      /** @type {{tunnels: string[]}} */
      const {tunnels} = await fetchJson(`pool/transfers/${transfer.number}`);
      const otherCount = transfer.tunnel_count - tunnels.length;
      names.replaceChildren(...tunnels.map(createTunnelLink),
        otherCount > 0 ? `Sessions and deleted tunnels: ${formatCount(otherCount)}` : "");
    } catch (error) {
      names.replaceChildren(String(error));
    }
  });
  return details;
}

/** @param {Transfer} transfer */
function createTransferItem(transfer) {
  const subject = transfer.tunnel_count === 1 && transfer.first_tunnel ?
    createTunnelLink(transfer.first_tunnel) : createTunnelList(transfer);
  const target = transfer.target_node_count === 1 ?
    transfer.target_nodes[0] : formatQuantity(transfer.target_node_count, "node");
  return createElement("li", {},
    createElement("strong", {}, subject),
    createBadge(transfer.kind),
    createElement("span", {class: "muted"}, `${transfer.source_node} → ${target}`),
    createElement("time", {title: transfer.time}, formatTime(Date.parse(transfer.time))));
}

/** @param {Frontend[]} frontends */
function describeGroups(frontends) {
  return [...new Set(frontends.map((frontend) => frontend.group))].map((group) => {
    const members = frontends.filter((frontend) => frontend.group === group);
    if (group === null) return ["Failed", members.map((member) => member.name).join(", ")];
    const committed = Math.max(...members.map((member) => member.committed_utilization));
    const load = Math.max(...members.map((member) => member.utilization));
    return [group, `${formatQuantity(members.length, "front end")}, ` +
      `${formatPercent(committed)} committed, busiest ${formatPercent(load)}`];
  });
}

/**
 * @param {ViewContext} context
 * @returns {View}
 */
export function createPoolView({requestRefresh}) {
  const statistics = createElement("div", {class: "statistics"});
  const map = new PoolMap();
  const chart = new TimeChart(DEMAND_SERIES, formatDecimal);
  const rangeSelect = createSelect("Time range",
    {"10m": "10 minutes", "1h": "1 hour", "1d": "1 day", "7d": "7 days"}, requestRefresh);
  const transferList = createElement("ol",
    {"class": "entries transfers", "tabindex": 0, "data-empty": NO_DATA_TEXT});
  const groupList = createElement("ol", {"class": "entries", "data-empty": NO_DATA_TEXT});
  const element = createElement("div", {class: "stack"},
    createElement("h1", {class: "visually-hidden"}, "Pool"),
    statistics,
    createElement("div", {class: "columns"},
      createElement("div", {class: "stack"},
        map.element, createCard("Demand and pool size, in nodes", [rangeSelect], chart.element),
        createCard("Front-end groups", [], groupList)),
      createCard("Moves and failovers", [], transferList)));
  let isFirstRefresh = true;
  /** @type {ReturnType<listStatistics>} */
  let figures = [];

  /** @param {AbortSignal} signal */
  async function refreshData(signal) {
    /**
     * @type {[ClusterStatus, Pool, {samples: PoolSample[]}, {transfers: Transfer[]},
     *   {items: Frontend[]}]}
     */
    const [cluster, pool, {samples}, {transfers}, frontends] = await Promise.all([
      fetchJson("cluster", signal),
      fetchJson("pool", signal),
      fetchJson(`pool/history?range=${rangeSelect.value}`, signal),
      fetchJson("pool/transfers", signal),
      fetchJson("frontends", signal),
    ]);
    groupList.dataset.empty = "No front end runs.";
    transferList.dataset.empty = "No tunnel has moved yet.";
    updateChildren(groupList, describeGroups(frontends.items), ([name, detail]) => createElement(
      "li", {}, createElement("strong", {}, name), createElement("p", {}, detail)));
    figures = listStatistics(cluster, pool, frontends.items);
    updateChildren(statistics, figures, createStatistic);
    chart.setPoints([...samples, pool].map((sample) => ({
      timeMs: Date.parse(sample.time),
      values: [sample.active_node_count, sample.committed_demand, sample.measured_demand],
    })));
    map.setNodes(pool.nodes);
    transfers.sort((left, right) => Date.parse(right.time) - Date.parse(left.time));
    updateChildren(transferList, transfers, (transfer) => {
      if (!isFirstRefresh) map.highlightNodes([transfer.source_node, ...transfer.target_nodes]);
      return createTransferItem(transfer);
    });
    isFirstRefresh = false;
  }

  /** @param {boolean} hasResponse */
  function markOutdated(hasResponse) {
    // A controller without the store still knows why the cluster is not ready.
    if (hasResponse) return;
    updateChildren(statistics, [UNKNOWN_READINESS, ...figures.slice(1)], createStatistic);
  }

  return {title: "Pool", element, refreshIntervalMs: 1000, refreshData, markOutdated};
}
