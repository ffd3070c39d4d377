"""One run: traffic and API clients on a cluster, while faults are injected."""

import contextlib
import functools
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from audit.access_clients import ACCESS_TENANT, ADDRESS_POOL, AccessClient, AccessTenant
from audit.api_clients import LIMITED_TENANT_PATH, TUNNEL_QUOTA, ApiClient
from audit.peer import Peer
from audit.record import ECHO, INBOUND, OUTBOUND, TRANSIT, Record, RouterRecord, TunnelRecord
from audit.router import DEVICE_AS, Router
from audit.sites import Site
from audit.traffic import Flow, Shape, TrafficGenerator, build_vxlan_header, sample_shapes
from harness.bgp_daemons import GATEWAY_INSIDE_ADDRESS
from harness.cluster import CLOUD_PREFIX, PEER_ID, ROUTER_MAC, Resource
from harness.ike_initiator import InitiatorConfig
from harness.pki import Credential, create_authority, issue_credential
from harness.process import TIMEOUT_SECONDS, wait_until

TENANT_COUNT, TUNNELS_PER_TENANT = 12, 4
TRANSIT_TENANT_COUNT, TUNNELS_PER_TRANSIT_TENANT = 2, 3
ROUTER_COUNT = LAPTOP_COUNT = 4  # Each in a tenant of its own.
LAPTOP_ID = "alice.example"
ANY_PREFIX = "0.0.0.0/0"
CONFIGURATION_CLIENT_COUNT = 5
PSK_PREFIX = "audit-secret-"
FAULT_FREE_SECONDS = 4
# Each pair of tunnels leads to one office. They are active and standby, or hashed by flow.
REDUNDANT_PRIORITIES = ((10, 20), (10, 10))

# Returns after the last fault. Its argument makes every tunnel send a packet each way.
FaultPhase = Callable[[Callable[[], None]], None]
# Follows the last API change. Its arguments are that of FaultPhase, and one that reconnects every
# device.
RollbackPhase = Callable[[Callable[[], None], Callable[[], None]], None]


class AuditRun:
    """Connects the tunnels on construction, with a further one for each of extra_shapes."""

    def __init__(self, site: Site, record: Record, seed: int, extra_shapes: list[Shape]) -> None:
        self._site = site
        self._record = record
        self._random = random.Random(seed)
        self._traffic = TrafficGenerator(site, record, random.Random(self._random.random()))
        self._client = self._make_client()
        self._routers: list[Router] = []
        site.call_function(lambda: self._create_tenants(extra_shapes))

    def connect_routers_and_laptops(self) -> None:
        def connect_devices() -> None:
            for index in range(ROUTER_COUNT):
                self._connect_tunnel(self._create_network(f"bgp-{index}", 300 + index), 0,
                                     Shape(30, max_size=200), uses_bgp=True)
            for index in range(LAPTOP_COUNT):
                self._connect_laptop(self._create_network(f"laptop-{index}", 400 + index))

        self._site.call_function(connect_devices)

    def record_history(self, run_faults: FaultPhase,
                       run_rollbacks: RollbackPhase | None = None) -> None:
        clients: list[Callable[[threading.Event], None]] = [
            self._make_client().change_configuration_until
            for _ in range(CONFIGURATION_CLIENT_COUNT)]
        clients += [self._make_client().move_tunnels_until for _ in range(2)]
        clients += [functools.partial(method, AccessClient(
            self._record, self._random.random(), self._access_tenant)) for method in (
                AccessClient.revoke_users_until, AccessClient.revoke_users_until,
                AccessClient.revoke_certificates_until, AccessClient.remove_prefixes_until,
                AccessClient.revoke_tokens_until)]
        with self._run_threads(self._traffic.run_until,
                               *(router.run_until for router in self._routers)):
            with self._run_threads(*clients, self._make_client().drain_nodes_until):
                time.sleep(FAULT_FREE_SECONDS)
                run_faults(self._traffic.request_probes)
                time.sleep(FAULT_FREE_SECONDS)
            if run_rollbacks:
                with self._run_threads(self._make_client().move_tunnels_until):
                    run_rollbacks(self._traffic.request_probes, self._reconnect_devices)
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

    def _reconnect_devices(self) -> None:
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(Peer.reconnect, [flow.peer for flow in self._traffic.flows],
                              itertools.repeat(self._traffic.lock)))
        for router in self._routers:
            router.must_reconnect = True
        wait_until(lambda: all(not router.must_reconnect and router.is_established
                               for router in self._routers), "every router has a BGP session")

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
            flows[index].transit_host = flows[next_index].peer.host

    def _create_network(self, tenant: str, vni: int, fields: Resource | None = None,
                        **quotas: int) -> Resource:
        self._client.create_resource("/v1/tenants", name=tenant, **quotas)
        return self._client.create_resource(
            f"/v1/tenants/{tenant}/networks", name="prod", vni=vni, **(fields or {}),
            routes=[{"prefix": CLOUD_PREFIX, "vtep": self._site.vtep_address,
                     "router_mac": ROUTER_MAC}])

    def _sample_lifetimes(self) -> tuple[dict[str, int], list[int]]:
        """Return the gateway's fields, and the peer's child and IKE lifetimes."""
        child_lifetimes = self._random.sample([self._random.randint(3, 12), 3600], 2)
        ike_lifetimes = self._random.sample([self._random.randint(8, 30), 3600, 3600], 2)
        return ({"child_lifetime": child_lifetimes[0], "ike_lifetime": ike_lifetimes[0]},
                [child_lifetimes[1], ike_lifetimes[1]])

    def _connect_tunnel(self, network: Resource, index: int, shape: Shape,
                        route_priority: int | None = None, uses_bgp: bool = False) -> None:
        """All tenants have the same prefixes, and all devices the same identity."""
        gateway_lifetimes, peer_lifetimes = self._sample_lifetimes()
        subnet = f"10.1.{index // 2 if route_priority else index}"
        psk, prefix = PSK_PREFIX + self._random.randbytes(16).hex(), f"{subnet}.0/24"
        has_inside_address = uses_bgp or ECHO in shape.directions
        routing: Resource = ({"bgp_peer_as": DEVICE_AS} if uses_bgp
                             else {"remote_prefixes": [prefix]})
        resource = self._client.create_resource(
            f"/v1/tenants/{network['tenant']}/tunnels", name=f"office-{index}", network="prod",
            peer_id=PEER_ID, psk=psk, route_priority=route_priority,
            inside_addresses=[f"{GATEWAY_INSIDE_ADDRESS}/30"] if has_inside_address else [],
            **routing, **gateway_lifetimes, **shape.compute_commitment())
        selectors = (ANY_PREFIX, ANY_PREFIX) if has_inside_address else (prefix, CLOUD_PREFIX)
        config = InitiatorConfig(PEER_ID, resource["gateway_id"], psk, *selectors,
                                 uses_esn=self._random.random() < 0.5)
        tunnel = TunnelRecord(f"{network['tenant']}/{resource['name']}", network["vni"], 0,
                              config.uses_esn, gateway_lifetimes["child_lifetime"],
                              shared_prefix=prefix if route_priority else "")
        flow = self._add_flow(network, tunnel, config, shape, peer_lifetimes,
                              host=f"{subnet}.{index + 1}")
        if uses_bgp:
            self._record.routers.append(RouterRecord(len(self._record.tunnels) - 1))
            flow.router = Router(self._site.resources, self._record.routers[-1], prefix,
                                 self._random.random())
            self._routers.append(flow.router)

    def _connect_laptop(self, network: Resource) -> None:
        """All laptops have the same name, identity and address pool, and stay signed in."""
        gateway_lifetimes, peer_lifetimes = self._sample_lifetimes()
        path, shape = f"/v1/tenants/{network['tenant']}", Shape(20)
        authority = create_authority("root")
        self._client.send_request("PATCH", path,
                                  {"ca_certificates": authority.encode_certificate()})
        endpoint = self._client.create_resource(
            f"{path}/endpoints", name="prod", address_pools=[ADDRESS_POOL], **gateway_lifetimes,
            **shape.compute_commitment())
        self._client.create_resource(f"{path}/users", name="alice", networks=["prod"],
                                     certificate_id=LAPTOP_ID)
        tunnel = TunnelRecord(f"{network['tenant']}/alice", network["vni"], 0, False,
                              gateway_lifetimes["child_lifetime"], is_laptop=True)
        config = InitiatorConfig(LAPTOP_ID, endpoint["gateway_id"], "", ANY_PREFIX, CLOUD_PREFIX)
        self._add_flow(network, tunnel, config, shape, peer_lifetimes,
                       credential=issue_credential("alice", authority, dns_names=[LAPTOP_ID]))

    def _add_flow(self, network: Resource, tunnel: TunnelRecord, config: InitiatorConfig,
                  shape: Shape, lifetimes: list[int], host: str = "",
                  credential: Credential | None = None) -> Flow:
        udp_socket = self._site.resources.enter_context(self._site.open_device_socket())
        udp_socket.settimeout(TIMEOUT_SECONDS)
        tunnel.peer_port = udp_socket.getsockname()[1]
        self._record.tunnels.append(tunnel)
        peer = Peer(config, udp_socket, tunnel, lifetimes[0], lifetimes[1], host, credential)
        self._traffic.flows.append(Flow(shape, peer, build_vxlan_header(network)))
        return self._traffic.flows[-1]
