import {fetchJson} from "./api.js";
import {TimeChart} from "./chart.js";
import {
  createBadge, createCard, createElement, createStatistic, getTunnelStatus, updateChildren,
} from "./dom.js";
import {
  formatBytes, formatCount, formatDateTime, formatPercent, formatQuantity, formatRate,
} from "./format.js";

const MAX_POINT_COUNT = 300;
const MAX_ROUTE_COUNT = 100;  // Of each kind.
// A busy tunnel's totals change every 2 s in a small cluster, and every 30 s in a full-size one.
// It counts as idle after this many of its own intervals without a change, or after the timeout.
const MIN_INTERVAL_MS = 2000;
const IDLE_INTERVAL_COUNT = 2.5;
const MAX_IDLE_TIMEOUT_MS = 40000;
const RATE_SERIES = [
  {label: "Inbound", className: "series-primary"},
  {label: "Outbound", className: "series-secondary"},
];
const DROP_DESCRIPTIONS = new Map([
  ["above_fair_share", "Above the committed rate while the node had no spare capacity"],
  ["above_peak_rate", "Above the tunnel's peak rate"],
  ["above_tunnel_mtu", "Larger than the MTU, and fragmentation was not allowed"],
  ["authentication_failed", "Corrupted or forged ESP"],
  ["hop_limit_exceeded", "The TTL or hop limit reached zero"],
  ["host_rate_limit", "BGP segments above the gateway's rate limit"],
  ["no_route", "The network has no route to the destination"],
  ["no_source_route", "The device announces no accepted route to the source"],
  ["replayed", "A duplicate, or older than the replay window"],
  ["selector_mismatch", "The addresses are outside the negotiated subnets"],
  ["tunnel_down", "Sent to the device while it was not connected"],
  ["unknown_spi", "ESP for an SA that the tunnel does not have"],
]);

/** Derives rates from the successive totals of one tunnel. */
class RateHistory {
  constructor() {
    /** @type {ChartPoint[]} */
    this.points = [];
    /** @type {{timeMs: number, byteCounts: number[], localTimeMs: number} | null} */
    this.lastTotals = null;
    this.idleTimeoutMs = MAX_IDLE_TIMEOUT_MS;
  }

  /** @param {Tunnel} tunnel */
  addTotals(tunnel) {
    if (tunnel.traffic_time === null) return;
    const previous = this.lastTotals;
    const timeMs = Date.parse(tunnel.traffic_time);
    if (previous && timeMs <= previous.timeMs) return;
    const byteCounts = [tunnel.inbound_bytes, tunnel.outbound_bytes];
    this.lastTotals = {timeMs, byteCounts, localTimeMs: performance.now()};
    // Totals decrease only if another tunnel has taken the name, or the store was restored.
    if (!previous || byteCounts.some((count, index) => count < previous.byteCounts[index])) return;
    this.idleTimeoutMs = Math.min(
      IDLE_INTERVAL_COUNT * Math.max(timeMs - previous.timeMs, MIN_INTERVAL_MS),
      MAX_IDLE_TIMEOUT_MS);
    const seconds = (timeMs - previous.timeMs) / 1000;
    const values =
      byteCounts.map((count, index) => 8 * (count - previous.byteCounts[index]) / seconds);
    // A rate is the mean of its whole interval, so it is drawn as a step.
    this.points.push({timeMs: previous.timeMs, values}, {timeMs, values});
    this.points = this.points.slice(-MAX_POINT_COUNT);
  }

  // Totals that are out of date do not show that the tunnel is idle.
  restartIdleTimeout() {
    if (this.lastTotals) this.lastTotals.localTimeMs = performance.now();
  }

  /** @param {boolean} isUp */
  getPoints(isUp) {
    if (!this.lastTotals) return [];
    const {timeMs, localTimeMs} = this.lastTotals;
    const idleMs = performance.now() - localTimeMs;
    if (isUp && idleMs < this.idleTimeoutMs) return this.points;
    return [...this.points, {timeMs, values: [0, 0]}, {timeMs: timeMs + idleMs, values: [0, 0]}];
  }
}

/** @param {Tenant} tenant */
function describeSharedRates(tenant) {
  /** @param {string | null} time */
  const formatLimit = (time) => time ? formatDateTime(Date.parse(time)) : "now";
  return {
    "Tenant's committed rate": tenant.committed_rate && formatRate(tenant.committed_rate),
    "Tenant's outbound committed rate":
      tenant.outbound_committed_rate && formatRate(tenant.outbound_committed_rate),
    "Tenant's peak rate": tenant.peak_rate && formatRate(tenant.peak_rate),
    "Tenant's extra rate": tenant.extra_rate && `${formatRate(tenant.extra_rate)} from ` +
      `${formatLimit(tenant.extra_rate_from)} until ${formatLimit(tenant.extra_rate_until)}`,
  };
}

/** @param {Tunnel} tunnel */
function listStatistics(tunnel) {
  const dropCount = tunnel.drops.reduce((sum, drop) => sum + drop.packets, 0);
  const packetCount = tunnel.inbound_packets + tunnel.outbound_packets + dropCount;
  return [
    {label: "Inbound", value: formatBytes(tunnel.inbound_bytes),
      detail: `${formatQuantity(tunnel.inbound_packets, "packet")} from the device`},
    {label: "Outbound", value: formatBytes(tunnel.outbound_bytes),
      detail: `${formatQuantity(tunnel.outbound_packets, "packet")} to the device`},
    {label: "Dropped", value: formatCount(dropCount),
      detail: `${formatPercent(dropCount / Math.max(packetCount, 1))} of all packets`},
    {label: "Committed rate", value: formatRate(tunnel.committed_rate),
      detail: tunnel.peak_rate ? `peak rate ${formatRate(tunnel.peak_rate)}` : "no peak rate"},
  ];
}

/** @param {Tunnel} tunnel */
function describeMissingSelectors(tunnel) {
  if (tunnel.coverage !== "partial") return undefined;
  const pairs = tunnel.missing_selectors.map(
    (pair) => `${pair.network_prefixes.join(", ")} ↔ ${pair.remote_prefixes.join(", ")}`);
  return pairs.join("; ") + (tunnel.has_more_missing_selectors ? "; and more" : "");
}

/** @param {Tunnel} tunnel */
function describeBgpSession(tunnel) {
  if (tunnel.bgp_state === null) return {};
  return {
    "BGP state": tunnel.bgp_state,
    "BGP peer AS": String(tunnel.bgp_peer_as),
    "Learned prefixes": `${tunnel.bgp_learned_prefix_count} of at most ${tunnel.bgp_max_prefixes}`,
    "Last BGP error": tunnel.bgp_last_error,
  };
}

/** @param {TunnelRoutes} routes */
function listRouteEntries({learned, advertised, rejected}) {
  return [
    learned.map((route) => [route.prefix, route.is_selected ? "learned" : "learned, backup",
      `AS path ${route.as_path.join(" ")}, MED ${route.med}`]),
    rejected.map((route) => [route.prefix, "rejected", route.reason]),
    advertised.map((route) => [route.prefix, "advertised", ""]),
  ].flatMap((entries) => entries.length <= MAX_ROUTE_COUNT ? entries : [
    ...entries.slice(0, MAX_ROUTE_COUNT),
    [`${entries.length - MAX_ROUTE_COUNT} more`, "", "`ipsecgw tunnel routes` lists all."]]);
}

/** @param {string[]} entry */
function createRouteItem([prefix, kind, detail]) {
  return createElement("li", {},
    createElement("strong", {}, prefix),
    createElement("span", {}, kind),
    createElement("p", {class: "muted"}, detail));
}

/**
 * Omits the fields that a tenant's token does not get.
 * @param {Tunnel} tunnel
 * @param {Tenant} tenant
 */
function listProperties(tunnel, tenant) {
  const outboundRate = tunnel.outbound_committed_rate;
  const rates = Object.entries({"Outbound committed rate": outboundRate && formatRate(outboundRate),
    ...describeSharedRates(tenant)}).filter(([, value]) => value);
  return Object.entries({
    "Node": tunnel.node,
    "Fallback node": tunnel.fallback_node,
    "Network": tunnel.network,
    "Remote prefixes": tunnel.remote_prefixes.join(", "),
    "Without a child SA": describeMissingSelectors(tunnel),
    ...describeBgpSession(tunnel),
    "Peer identity": tunnel.peer_id,
    "Peer endpoint": tunnel.peer_endpoint,
    "Authentication": tunnel.authentication,
    "Gateway identity": tunnel.gateway_id,
    "Gateway address": tunnel.gateway_address,
    ...Object.fromEntries(rates),
  }).filter(([, value]) => value !== undefined);
}

/** @param {Tunnel["drops"][number]} drop */
function createDropItem({reason, packets}) {
  return createElement("li", {},
    createElement("strong", {}, reason),
    createElement("span", {}, formatCount(packets)),
    createElement("p", {class: "muted"}, DROP_DESCRIPTIONS.get(reason) || ""));
}

/** @param {TunnelEvent} event */
function createEventItem(event) {
  const repetitions = event.count > 1 ? ` (${formatQuantity(event.count, "time")})` : "";
  return createElement("li", {},
    createElement("strong", {}, event.kind + repetitions),
    createElement("time", {title: event.last_time}, formatDateTime(Date.parse(event.last_time))),
    createElement("p", {}, event.message),
    createElement("p", {class: "muted"}, event.advice || ""));
}

/**
 * @param {string} tenant
 * @param {string} name
 * @returns {View}
 */
export function createTunnelView(tenant, name) {
  const title = `${tenant}/${name}`;
  const tenantPath = `tenants/${encodeURIComponent(tenant)}`;
  const path = `${tenantPath}/tunnels/${encodeURIComponent(name)}`;
  const rates = new RateHistory();
  const chart = new TimeChart(RATE_SERIES, formatRate);
  const state = createElement("span", {role: "status"});
  const statistics = createElement("div", {class: "statistics"});
  const properties = createElement("dl");
  const drops = createElement("ol", {"class": "entries", "data-empty": "No packet was dropped."});
  const eventList = createElement("ol", {class: "entries"});
  const routeList = createElement("ol", {"class": "entries", "data-empty": "No route yet."});
  const routeCard = createCard("BGP routes", [], routeList);
  const element = createElement("div", {class: "stack", hidden: ""},
    createElement("div", {class: "heading"}, createElement("h1", {}, title), state),
    statistics,
    createElement("div", {class: "columns"},
      createElement("div", {class: "stack"},
        createCard("Traffic", [], chart.element),
        createCard("Drops", [], drops),
        routeCard,
        createCard("Events", [], eventList)),
      createCard("Details", [], properties)));

  /** @param {AbortSignal} signal */
  async function refreshData(signal) {
    /** @type {[Tunnel, {events: TunnelEvent[], advice: string | null}, Tenant]} */
    const [tunnel, {events, advice}, owner] = await Promise.all([fetchJson(path, signal),
      fetchJson(`${path}/events`, signal), fetchJson(tenantPath, signal)]);
    const hasBgp = tunnel.bgp_state !== null;
    const routes = hasBgp ? listRouteEntries(await fetchJson(`${path}/routes`, signal)) : [];
    routeCard.hidden = !hasBgp;
    updateChildren(routeList, routes, createRouteItem);
    eventList.dataset.empty = advice || "No event yet.";
    updateChildren(state, [getTunnelStatus(tunnel)], createBadge);
    updateChildren(statistics, listStatistics(tunnel), createStatistic);
    updateChildren(properties, listProperties(tunnel, owner), ([label, value]) => createElement(
      "div", {}, createElement("dt", {}, label), createElement("dd", {}, value || "–")));
    tunnel.drops.sort((left, right) => right.packets - left.packets);
    updateChildren(drops, tunnel.drops, createDropItem);
    updateChildren(eventList, events.reverse(), createEventItem);
    rates.addTotals(tunnel);
    chart.setPoints(rates.getPoints(tunnel.state === "up"));
  }

  function markOutdated() {
    updateChildren(state, ["unknown"], createBadge);
    rates.restartIdleTimeout();
    chart.setPoints(rates.points);
  }

  return {title, element, refreshIntervalMs: 1000, refreshData, markOutdated};
}
