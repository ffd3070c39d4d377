"""One run: traffic and API clients on a cluster, while faults are injected."""

import contextlib
import functools
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from audit.access_clients import ACCESS_TENANT, AccessClient, AccessTenant
from audit.api_clients import LIMITED_TENANT_PATH, TUNNEL_QUOTA, ApiClient
from audit.peer import Peer
from audit.record import ECHO, INBOUND, OUTBOUND, TRANSIT, Record, TunnelRecord
from audit.sites import Site
from audit.traffic import (GATEWAY_INSIDE_ADDRESS, Flow, Shape, TrafficGenerator,
                           build_vxlan_header, sample_shapes)
from harness.cluster import CLOUD_PREFIX, PEER_ID, ROUTER_MAC, Resource
from harness.ike_initiator import InitiatorConfig
from harness.process import TIMEOUT_SECONDS

TENANT_COUNT, TUNNELS_PER_TENANT = 12, 4
TRANSIT_TENANT_COUNT, TUNNELS_PER_TRANSIT_TENANT = 2, 3
ANY_PREFIX = "0.0.0.0/0"
CONFIGURATION_CLIENT_COUNT = 5
PSK_PREFIX = "audit-secret-"
FAULT_FREE_SECONDS = 4
# Each pair of tunnels leads to one office. They are active and standby, or hashed by flow.
REDUNDANT_PRIORITIES = ((10, 20), (10, 10))

# Returns after the last fault. Its argument makes every tunnel send a packet each way.
FaultPhase = Callable[[Callable[[], None]], None]


class AuditRun:
    """Connects the tunnels on construction, with a further one for each of extra_shapes."""

    def __init__(self, site: Site, record: Record, seed: int, extra_shapes: list[Shape]) -> None:
        self._site = site
        self._record = record
        self._random = random.Random(seed)
        self._traffic = TrafficGenerator(site, record, random.Random(self._random.random()))
        self._client = self._make_client()
        site.call_function(lambda: self._create_tenants(extra_shapes))

    def record_history(self, run_faults: FaultPhase) -> None:
        clients: list[Callable[[threading.Event], None]] = [
            self._make_client().change_configuration_until
            for _ in range(CONFIGURATION_CLIENT_COUNT)]
        clients += [self._make_client().move_tunnels_until for _ in range(2)]
        clients += [functools.partial(method, AccessClient(
            self._record, self._random.random(), self._access_tenant)) for method in (
                AccessClient.revoke_users_until, AccessClient.revoke_users_until,
                AccessClient.revoke_certificates_until, AccessClient.remove_prefixes_until,
                AccessClient.revoke_tokens_until)]
        with self._run_threads(self._traffic.run_until):
            with self._run_threads(*clients, self._make_client().drain_nodes_until):
                time.sleep(FAULT_FREE_SECONDS)
                run_faults(self._traffic.request_probes)
                time.sleep(FAULT_FREE_SECONDS)
            self._traffic.request_probes()
            time.sleep(1)
        time.sleep(1)  # The last packets arrive.
        self._traffic.read_captures()
        self._site.call_function(self._read_all_resources)

    @contextlib.contextmanager
    def _run_threads(self, *functions: Callable[[threading.Event], None]) -> Iterator[None]:
        stop_event = threading.Event()
        with ThreadPoolExecutor(len(functions)) as executor:
            # A thread inherits the network namespace of the thread that starts it.
            tasks = self._site.call_function(
                lambda: [executor.submit(function, stop_event) for function in functions])
            try:
                yield
            finally:
                stop_event.set()
                for task in tasks:
                    task.result()

    def _make_client(self) -> ApiClient:
        return ApiClient(self._site.api, self._record, self._random.random())

    def _read_all_resources(self) -> None:
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(self._client.read_resource,
                              {call.resource for call in self._record.calls}))

    def _create_tenants(self, extra_shapes: list[Shape]) -> None:
        self._create_network(LIMITED_TENANT_PATH.rsplit("/", 1)[1], 99, max_tunnels=TUNNEL_QUOTA)
        shapes = iter(sample_shapes(self._random, TENANT_COUNT * TUNNELS_PER_TENANT))
        for tenant_index in range(TENANT_COUNT):
            network = self._create_network(f"tenant-{tenant_index}", 100 + tenant_index)
            for index in range(TUNNELS_PER_TENANT):
                self._connect_tunnel(network, index, next(shapes))
        network = self._create_network("redundant", 98)
        for index, priority in enumerate(itertools.chain(*REDUNDANT_PRIORITIES)):
            self._connect_tunnel(network, index, Shape(20), priority)
        for tenant_index in range(TRANSIT_TENANT_COUNT):
            self._create_transit_tenant(tenant_index)
        network = self._create_network("extra", 96)
        for index, shape in enumerate(extra_shapes):
            self._connect_tunnel(network, index, shape)
        self._access_tenant = AccessTenant(self._client, self._site,
                                           self._create_network(ACCESS_TENANT, 97))

    def _create_transit_tenant(self, tenant_index: int) -> None:
        """Each office also sends to the next one, and pings its inside address."""
        network = self._create_network(f"transit-{tenant_index}", 200 + tenant_index,
                                       {"transit": True, "selectors": ["10.0.0.0/8"]})
        first_index = len(self._record.tunnels)
        for index in range(TUNNELS_PER_TRANSIT_TENANT):
            self._connect_tunnel(network, index, Shape(12, (INBOUND, OUTBOUND, TRANSIT, ECHO)))
        indices = [*range(first_index, len(self._record.tunnels)), first_index]
        flows = self._traffic.flows
        for index, next_index in itertools.pairwise(indices):
            self._record.tunnels[index].transit_index = next_index
            flows[index].transit_host = flows[next_index].office_host

    def _create_network(self, tenant: str, vni: int, fields: Resource | None = None,
                        **quotas: int) -> Resource:
        self._client.create_resource("/v1/tenants", name=tenant, **quotas)
        return self._client.create_resource(
            f"/v1/tenants/{tenant}/networks", name="prod", vni=vni, **(fields or {}),
            routes=[{"prefix": CLOUD_PREFIX, "vtep": self._site.vtep_address,
                     "router_mac": ROUTER_MAC}])

    def _connect_tunnel(self, network: Resource, index: int, shape: Shape,
                        route_priority: int | None = None) -> None:
        """All tenants have the same prefixes, and all devices the same identity."""
        lifetimes = [self._random.randint(3, 12), 3600]
        gateway_lifetime, peer_lifetime = self._random.sample(lifetimes, 2)
        gateway_ike_lifetime, peer_ike_lifetime = self._random.sample(
            [self._random.randint(8, 30), 3600, 3600], 2)
        subnet = f"10.1.{index // 2 if route_priority else index}"
        psk, prefix = PSK_PREFIX + self._random.randbytes(16).hex(), f"{subnet}.0/24"
        packet_rate = (int(max(2, len(shape.directions)) * shape.packet_rate)
                       + 10 * shape.run_length + 20)
        inside_addresses = [f"{GATEWAY_INSIDE_ADDRESS}/30"] if ECHO in shape.directions else []
        resource = self._client.create_resource(
            f"/v1/tenants/{network['tenant']}/tunnels", name=f"office-{index}", network="prod",
            peer_id=PEER_ID, remote_prefixes=[prefix], psk=psk, child_lifetime=gateway_lifetime,
            committed_rate=8 * shape.max_size * packet_rate, committed_packet_rate=packet_rate,
            route_priority=route_priority, ike_lifetime=gateway_ike_lifetime,
            inside_addresses=inside_addresses)

        udp_socket = self._site.resources.enter_context(self._site.open_device_socket())
        udp_socket.settimeout(TIMEOUT_SECONDS)
        tunnel = TunnelRecord(f"{network['tenant']}/{resource['name']}", network["vni"],
                              udp_socket.getsockname()[1], self._random.random() < 0.5,
                              gateway_lifetime, shared_prefix=prefix if route_priority else "")
        selectors = (ANY_PREFIX, ANY_PREFIX) if inside_addresses else (prefix, CLOUD_PREFIX)
        config = InitiatorConfig(PEER_ID, resource["gateway_id"], psk, *selectors,
                                 uses_esn=tunnel.uses_esn)
        self._record.tunnels.append(tunnel)
        peer = Peer(config, udp_socket, tunnel, peer_lifetime, peer_ike_lifetime)
        self._traffic.flows.append(
            Flow(shape, peer, f"{subnet}.{index + 1}", build_vxlan_header(network)))
