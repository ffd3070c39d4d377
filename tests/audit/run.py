"""One run: a default cluster in network namespaces, with traffic, API clients and faults."""

import contextlib
import functools
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.access_clients import ACCESS_TENANT, AccessClient, AccessSite
from audit.api_clients import LIMITED_TENANT_PATH, TUNNEL_QUOTA, ApiClient
from audit.faults import FaultInjector
from audit.peer import Peer
from audit.record import Record, TunnelRecord
from audit.traffic import Flow, Shape, TrafficGenerator, build_vxlan_header, draw_shapes
from harness.cluster import CLOUD_PREFIX, PEER_ID, ROUTER_MAC, Resource, manage_cluster
from harness.ike_initiator import InitiatorConfig
from harness.namespace_site import GATEWAY_ADDRESS, VTEP_ADDRESS, VXLAN_ADDRESS, NamespaceTopology
from harness.process import TIMEOUT_SECONDS
from harness.traffic_history import NAT_T_PORT

TENANT_COUNT, TUNNELS_PER_TENANT = 12, 4
CONFIGURATION_CLIENT_COUNT = 5
PSK_PREFIX = "audit-secret-"
FAULT_FREE_SECONDS = 4
# Each pair of tunnels leads to one office. They are active and standby, or hashed by flow.
REDUNDANT_PRIORITIES = ((10, 20), (10, 10))


class AuditRun:
    """Starts the cluster and connects the tunnels. resources releases everything."""

    def __init__(self, directory: Path, resources: contextlib.ExitStack, record: Record, seed: int,
                 cluster_arguments: list[str]) -> None:
        self._record = record
        self._random = random.Random(seed)
        self._topology = NamespaceTopology(resources)
        gateway = self._topology.gateway
        # With no front end running, ICMP errors would fail the next send on a peer's socket.
        gateway.drop_outgoing_packets("ip protocol icmp")
        self._topology.cloud.drop_outgoing_packets("ip protocol icmp")
        self._cluster = resources.enter_context(
            manage_cluster(directory / "cluster", gateway.command_prefix))
        self._cluster.run_json(" ".join(["cluster up", *cluster_arguments]), nodes=6, controllers=3,
                               frontends=2, gateway_address=GATEWAY_ADDRESS,
                               vxlan_address=VXLAN_ADDRESS)
        self._traffic = TrafficGenerator(self._topology, record, self._fork_generator())
        self._client = self._make_client()
        gateway.call_function(self._create_tenants)

    def record_history(self, overlapping_episode_count: int) -> None:
        injector = FaultInjector(self._cluster, self._topology.gateway, self._fork_generator(),
                                 self._traffic.request_probes, self._record.episodes)
        clients: list[Callable[[threading.Event], None]] = [
            self._make_client().change_configuration_until
            for _ in range(CONFIGURATION_CLIENT_COUNT)]
        clients += [self._make_client().move_tunnels_until for _ in range(2)]
        clients += [functools.partial(method, AccessClient(
            self._cluster, self._record, self._random.random(), self._access_site)) for method in (
                AccessClient.revoke_users_until, AccessClient.revoke_users_until,
                AccessClient.revoke_certificates_until, AccessClient.remove_prefixes_until,
                AccessClient.revoke_tokens_until)]
        with self._run_threads(self._traffic.run_until):
            with self._run_threads(*clients, self._make_client().drain_nodes_until):
                time.sleep(FAULT_FREE_SECONDS)
                injector.run_all_episodes(overlapping_episode_count)
                time.sleep(FAULT_FREE_SECONDS)
            self._traffic.request_probes()
            time.sleep(1)
        self._topology.gateway.call_function(self._read_all_resources)
        self._traffic.read_captures()

    @contextlib.contextmanager
    def _run_threads(self, *functions: Callable[[threading.Event], None]) -> Iterator[None]:
        stop_event = threading.Event()
        with ThreadPoolExecutor(len(functions)) as executor:
            # A thread inherits the network namespace of the thread that starts it.
            tasks = self._topology.gateway.call_function(
                lambda: [executor.submit(function, stop_event) for function in functions])
            try:
                yield
            finally:
                stop_event.set()
                for task in tasks:
                    task.result()

    def _fork_generator(self) -> random.Random:
        return random.Random(self._random.random())

    def _make_client(self) -> ApiClient:
        return ApiClient(self._cluster, self._record, self._random.random())

    def _read_all_resources(self) -> None:
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(self._client.read_resource,
                              {call.resource for call in self._record.calls}))

    def _create_tenants(self) -> None:
        self._create_network(LIMITED_TENANT_PATH.rsplit("/", 1)[1], 99, max_tunnels=TUNNEL_QUOTA)
        shapes = iter(draw_shapes(self._random, TENANT_COUNT * TUNNELS_PER_TENANT))
        for tenant_index in range(TENANT_COUNT):
            network = self._create_network(f"tenant-{tenant_index}", 100 + tenant_index)
            for index in range(TUNNELS_PER_TENANT):
                self._connect_tunnel(network, index, next(shapes))
        network = self._create_network("redundant", 98)
        for index, priority in enumerate(itertools.chain(*REDUNDANT_PRIORITIES)):
            self._connect_tunnel(network, index, Shape(20), priority)
        self._access_site = AccessSite(self._client, self._topology,
                                       self._create_network(ACCESS_TENANT, 97))

    def _create_network(self, tenant: str, vni: int, **quotas: int) -> Resource:
        self._client.create_resource("/v1/tenants", name=tenant, **quotas)
        return self._client.create_resource(
            f"/v1/tenants/{tenant}/networks", name="prod", vni=vni,
            routes=[{"prefix": CLOUD_PREFIX, "vtep": VTEP_ADDRESS, "router_mac": ROUTER_MAC}])

    def _connect_tunnel(self, network: Resource, index: int, shape: Shape,
                        route_priority: int | None = None) -> None:
        """All tenants have the same prefixes, and all devices the same identity."""
        lifetimes = [self._random.randint(3, 12), 3600]
        gateway_lifetime, peer_lifetime = self._random.sample(lifetimes, 2)
        subnet = f"10.1.{index // 2 if route_priority else index}"
        psk, prefix = PSK_PREFIX + self._random.randbytes(16).hex(), f"{subnet}.0/24"
        packet_rate = int(2 * shape.packet_rate) + 10 * shape.run_length + 20
        resource = self._client.create_resource(
            f"/v1/tenants/{network['tenant']}/tunnels", name=f"office-{index}", network="prod",
            peer_id=PEER_ID, remote_prefixes=[prefix], psk=psk, child_lifetime=gateway_lifetime,
            committed_rate=8 * shape.max_size * packet_rate, committed_packet_rate=packet_rate,
            route_priority=route_priority)

        udp_socket = self._topology.resources.enter_context(self._topology.office.open_udp_socket())
        udp_socket.settimeout(TIMEOUT_SECONDS)
        udp_socket.connect((GATEWAY_ADDRESS, NAT_T_PORT))
        tunnel = TunnelRecord(f"{network['tenant']}/{resource['name']}", network["vni"],
                              udp_socket.getsockname()[1], self._random.random() < 0.5,
                              gateway_lifetime, shared_prefix=prefix if route_priority else "")
        config = InitiatorConfig(PEER_ID, resource["gateway_id"], psk, prefix, CLOUD_PREFIX,
                                 uses_esn=tunnel.uses_esn)
        self._record.tunnels.append(tunnel)
        self._traffic.flows.append(Flow(shape, Peer(config, udp_socket, tunnel, peer_lifetime),
                                        f"{subnet}.{index + 1}", build_vxlan_header(network)))
