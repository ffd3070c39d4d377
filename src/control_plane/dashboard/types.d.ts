// The parts of API responses that the dashboard reads. The OpenAPI document describes each field.

interface Identity {
  tenant: string | null;
}

interface ClusterStatus {
  is_ready: boolean;
  unready_reasons: string[];
  tenant_count: number;
  tunnel_count: number;
  controllers: unknown[];
  frontends: unknown[];
}

interface PoolSample {
  time: string;
  node_count: number;
  active_node_count: number;
  committed_demand: number;
  measured_demand: number;
  rate: number;
}

interface PoolNode {
  name: string;
  state: string;
  failure_domain: string;
  tunnel_count: number;
  committed_utilization: number;
  utilization: number;
  rate: number;
}

interface Pool extends PoolSample {
  nodes: PoolNode[];
}

interface Frontend {
  name: string;
  group: string | null;
  state: string;
  committed_utilization: number;
  utilization: number;
}

interface Tenant {
  committed_rate: number | null;
  outbound_committed_rate: number | null;
  peak_rate: number | null;
  extra_rate: number | null;
  extra_rate_from: string | null;
  extra_rate_until: string | null;
}

interface Transfer {
  number: number;
  kind: "move" | "failover";
  time: string;
  source_node: string;
  target_nodes: string[];
  target_node_count: number;
  first_tunnel: string | null;
  tunnel_count: number;
}

interface Tunnel {
  tenant: string;
  name: string;
  state: string;
  coverage: string;
  missing_selectors: {network_prefixes: string[]; remote_prefixes: string[]}[];
  has_more_missing_selectors: boolean;
  network: string;
  peer_id: string;
  peer_endpoint: string | null;
  remote_prefixes: string[];
  bgp_peer_as: number | null;
  bgp_state: string | null;
  bgp_last_error: string | null;
  bgp_learned_prefix_count: number | null;
  bgp_max_prefixes: number;
  authentication: string;
  gateway_id: string;
  gateway_address: string | null;
  committed_rate: number;
  outbound_committed_rate: number | null;
  peak_rate: number | null;
  node?: string | null;
  fallback_node?: string | null;
  inbound_bytes: number;
  inbound_packets: number;
  outbound_bytes: number;
  outbound_packets: number;
  drops: {reason: string; packets: number}[];
  traffic_time: string | null;
}

interface TunnelPage {
  items: Tunnel[];
  total_count: number;
  offset: number;
  previous_page_token: string | null;
  next_page_token: string | null;
}

interface TunnelRoutes {
  learned: {prefix: string; as_path: number[]; med: number; is_selected: boolean}[];
  advertised: {prefix: string}[];
  rejected: {prefix: string; reason: string}[];
}

interface TunnelEvent {
  kind: string;
  message: string;
  advice: string | null;
  count: number;
  last_time: string;
}

// What the dashboard's modules share.

interface View {
  title: string;
  element: HTMLElement;
  refreshIntervalMs: number;
  refreshData(signal: AbortSignal): Promise<void>;
  // Replaces each claim about the present state, after a refresh has failed or, with hasResponse,
  // has returned stale data.
  markOutdated?(hasResponse: boolean): void;
}

interface ViewContext {
  identity: Identity;
  query: URLSearchParams;
  // Aborts the refresh in progress and starts another.
  requestRefresh(): void;
}

interface ChartSeries {
  label: string;
  className: string;
}

interface ChartPoint {
  timeMs: number;
  values: number[]; // One for each series.
}
