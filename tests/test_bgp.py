"""BGP with Debian's BIRD and FRR behind strongSwan. test_bgp_faults.py has the faults."""

import contextlib
import ipaddress
import itertools
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.bgp_daemons import BIRD, FRR, GATEWAY_INSIDE_ADDRESS, BgpDaemon
from harness.bgp_site import DEVICE_AS, BgpNetwork, BgpRouter, get_prefix_host, get_site_prefix
from harness.cluster import CLOUD_HOST, CLOUD_PREFIX
from harness.namespace_site import NamespaceSite
from harness.office import probe_path
from harness.process import TIMEOUT_SECONDS, wait_until
from harness.timing import Timing

pytestmark = pytest.mark.interop

ROUTE_CHANGE_LIMIT_SECONDS = 1.0
SHARED_PREFIX = get_site_prefix(1)
OPEN, UPDATE, NOTIFICATION, KEEPALIVE = 1, 2, 3, 4
each_daemon = pytest.mark.parametrize("daemon", [BIRD, FRR], ids=[BIRD.name, FRR.name])
tenant_numbers = itertools.count()


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, data_path: str) -> Iterator[NamespaceSite]:
    with contextlib.ExitStack() as resources:
        yield NamespaceSite(tmp_path_factory.mktemp("site"), resources, data_path)


def create_network(site: NamespaceSite) -> BgpNetwork:
    tenant = f"tenant-{next(tenant_numbers)}"
    site.cluster.run_json(f"tenant create {tenant}")
    return BgpNetwork(site, tenant)


def connect_router(network: BgpNetwork, resources: contextlib.ExitStack, daemon: BgpDaemon,
                   prefix: str = SHARED_PREFIX, as_number: int = DEVICE_AS) -> BgpRouter:
    router = BgpRouter(network, resources, daemon.name, as_number)
    router.announce_prefix(prefix)
    router.start_daemon(daemon)
    return router


def check_route_change(timing: Timing, change_route: Callable[[], None],
                       has_taken_effect: Callable[[], bool]) -> None:
    start_time = time.monotonic()
    change_route()
    wait_until(has_taken_effect, "the route change has taken effect")
    change_seconds = time.monotonic() - start_time
    print(f"{change_seconds=:.3f}")
    assert change_seconds < timing.get_timeout(ROUTE_CHANGE_LIMIT_SECONDS)


def carries_every_flow(router: BgpRouter) -> bool:
    return all(router.probe_outbound_path(SHARED_PREFIX, port) for port in range(5000, 5032))


def test_two_tunnels_share_flows_and_follow_route_changes(
        site: NamespaceSite, resources: contextlib.ExitStack, timing: Timing) -> None:
    network = create_network(site)
    routers = [connect_router(network, resources, daemon) for daemon in (BIRD, FRR)]

    def wait_for_shared_flows() -> None:
        for router in routers:
            router.wait_for_equal_routes()
            router.wait_for_paths(SHARED_PREFIX)

    for changed, other in itertools.permutations(routers):
        wait_for_shared_flows()
        check_route_change(timing, lambda: changed.announce_prefix(SHARED_PREFIX, True),
                           lambda: carries_every_flow(other))
        changed.wait_for_equal_routes()
        wait_until(lambda: changed.probe_inbound_path(SHARED_PREFIX), "the longer path may send")
        changed.announce_prefix(SHARED_PREFIX)
        wait_for_shared_flows()
        check_route_change(timing, lambda: changed.withdraw_prefix(SHARED_PREFIX),
                           lambda: carries_every_flow(other))
        assert not changed.probe_inbound_path(SHARED_PREFIX)
        changed.announce_prefix(SHARED_PREFIX)


@pytest.mark.one_data_path
@each_daemon
def test_both_families_survive_refreshes_and_new_sas(
        site: NamespaceSite, resources: contextlib.ExitStack, daemon: BgpDaemon) -> None:
    network = create_network(site)
    router = connect_router(network, resources, daemon)
    router.announce_prefix("fd00:50:1::/64")
    network.toggle_route("fd00:2::/64")
    router.wait_for_equal_routes()
    [expected_connection] = router.list_connections()

    router.process.run_command(*daemon.refresh_command)
    for number, option in enumerate(["", "--reauth"]):
        old_id = max(router.strongswan.list_sa_ids("ESTABLISHED"))
        router.strongswan.run_swanctl(f"--rekey --ike-id {old_id} {option}")
        wait_until(lambda: min(router.strongswan.list_sa_ids("ESTABLISHED"), default=0) > old_id,
                   "the IKE SA is replaced")
        router.announce_prefix(get_site_prefix(10 + number))
        network.toggle_route("fd00:2::/64")
        router.wait_for_equal_routes()

    assert router.list_connections() == [expected_connection]


@pytest.mark.one_data_path
@each_daemon
def test_quota_and_filter_change_without_a_reset(
        site: NamespaceSite, resources: contextlib.ExitStack, daemon: BgpDaemon) -> None:
    router = connect_router(create_network(site), resources, daemon)
    router.wait_for_equal_routes()
    [expected_connection] = router.list_connections()
    site.cluster.run_json(f"tunnel update {router.tunnel}", bgp_max_prefixes=2,
                          bgp_allowed_prefix="10.50.0.0/20")
    for number in (2, 3, 100):
        router.announce_prefix(get_site_prefix(number))

    assert "quota of 2" in router.wait_for_event("bgp_prefix_limit")["message"]
    assert get_site_prefix(100) in router.wait_for_event("bgp_route_rejected")["message"]
    wait_until(lambda: len(router.get_learned_routes()) == 2, "the quota applies")

    site.cluster.run_json(f"tunnel update {router.tunnel}", bgp_max_prefixes=4,
                          bgp_allowed_prefix="10.50.0.0/16")
    router.wait_for_equal_routes()
    assert router.list_connections() == [expected_connection]


@pytest.mark.one_data_path
@each_daemon
def test_graceful_restart_keeps_the_routes_of_a_killed_daemon(
        site: NamespaceSite, resources: contextlib.ExitStack, daemon: BgpDaemon) -> None:
    router = BgpRouter(create_network(site), resources, daemon.name)
    for number in (1, 2):
        router.announce_prefix(get_site_prefix(number))
    config = daemon.make_config(DEVICE_AS, has_graceful_restart=True)
    router.start_daemon(daemon, config)
    router.wait_for_equal_routes()

    router.kill_daemon()
    wait_until(lambda: str(router.show_routes()["bgp_state"]) == "idle", "the session has ended")
    assert [route["is_stale"] for route in router.show_routes()["learned"]] == [True, True]
    wait_until(lambda: router.probe_outbound_path(get_site_prefix(2)), "a stale route is used")

    router.withdraw_prefix(get_site_prefix(2))
    router.start_daemon(daemon, config)
    wait_until(lambda: [route["is_stale"] for route in router.show_routes()["learned"]] == [False],
               "the device has replaced its stale routes")


@pytest.mark.one_data_path
@each_daemon
def test_wrong_as_number_is_explained_to_both_ends(
        site: NamespaceSite, resources: contextlib.ExitStack, daemon: BgpDaemon) -> None:
    router = BgpRouter(create_network(site), resources, daemon.name, bgp_peer_as=65_001)
    router.start_daemon(daemon)

    assert "but bgp_peer_as is 65001" in router.wait_for_event("bgp_closed")["message"]
    log_path = router.directory / f"{daemon.name}.log"
    wait_until(lambda: "bad peer as" in log_path.read_text().lower(), "the daemon logs the cause")
    site.cluster.run_json(f"tunnel update {router.tunnel}", bgp_peer_as=DEVICE_AS)
    router.wait_for_equal_routes()


@pytest.mark.one_data_path
def test_transit_advertises_each_office_to_the_other(
        site: NamespaceSite, resources: contextlib.ExitStack) -> None:
    network = create_network(site)
    prefixes = [get_site_prefix(1), get_site_prefix(2)]
    routers = [connect_router(network, resources, daemon, prefix, as_number)
               for daemon, prefix, as_number in zip((BIRD, FRR), prefixes, (65_001, 65_002))]
    for router, prefix in zip(routers, prefixes):
        router.namespace.run_commands("ip route flush table local type local root 10.50.0.0/16",
                                      f"ip route add local {prefix} dev lo")
        router.wait_for_equal_routes()

    site.cluster.run_json(f"network update {network.path}", transit="on")

    for (sender, source), (receiver, destination) in itertools.permutations(zip(routers, prefixes)):
        sender.wait_for_equal_routes(frozenset([destination]))
        wait_until(lambda: probe_path(sender.namespace, get_prefix_host(source), receiver.namespace,
                                      get_prefix_host(destination)), "the offices reach each other")
    routers[0].withdraw_prefix(prefixes[0])
    routers[1].wait_for_equal_routes()


def test_tenants_with_equal_addresses_stay_apart(
        site: NamespaceSite, resources: contextlib.ExitStack) -> None:
    routers = [connect_router(create_network(site), resources, daemon) for daemon in (BIRD, FRR)]
    for number, router in enumerate(routers):
        router.announce_prefix(get_site_prefix(10 + number))
        router.network.toggle_route(f"10.3.{number}.0/24")
    for number, router in enumerate(routers):
        router.wait_for_equal_routes()
        router.wait_for_paths(SHARED_PREFIX)
        router.wait_for_paths(get_site_prefix(10 + number))

    for number, (router, other) in enumerate(itertools.permutations(routers)):
        for prefix in (SHARED_PREFIX, get_site_prefix(11 - number)):
            host = get_prefix_host(prefix)
            assert not probe_path(router.network.cloud, CLOUD_HOST, other.namespace, host)
            assert not probe_path(router.namespace, host, other.network.cloud, CLOUD_HOST)
        assert not router.probe_inbound_path(get_site_prefix(11 - number))
    routers[0].withdraw_prefix(SHARED_PREFIX)
    routers[0].wait_for_equal_routes()
    routers[1].wait_for_paths(SHARED_PREFIX)


def encode_message(message_type: int, body: bytes = b"") -> bytes:
    return b"\xff" * 16 + struct.pack("!HB", 19 + len(body), message_type) + body


def encode_announcement(prefix: str, origin: int = 0) -> bytes:
    """prefix has the length 24, and origin is valid up to 2."""
    attributes = struct.pack("!4B5BH3B4s", 0x40, 1, 1, origin, 0x40, 2, 4, 2, 1, 65_001,
                             0x40, 3, 4, bytes(4))
    nlri = b"\x18" + ipaddress.ip_network(prefix).network_address.packed[:3]
    return encode_message(UPDATE, struct.pack("!HH", 0, len(attributes)) + attributes + nlri)


def open_raw_session(router: BgpRouter) -> socket.socket:
    """Return the connection of a speaker in AS 65001 without capabilities."""
    connection = router.namespace.call_function(socket.socket)
    connection.settimeout(TIMEOUT_SECONDS)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16_384)
    connection.connect((GATEWAY_INSIDE_ADDRESS, 179))
    connection.sendall(encode_message(OPEN, struct.pack("!BHHIB", 4, 65_001, 90, 1, 0))
                       + encode_message(KEEPALIVE))
    return connection


def flood_updates(router: BgpRouter, stop_event: threading.Event) -> None:
    """Announce valid and malformed routes above the quota. Only SHARED_PREFIX is left."""
    def encode_round(origin: int) -> bytes:
        return b"".join(encode_announcement(get_site_prefix(number), origin)
                        for number in range(200))

    with open_raw_session(router) as connection:
        while not stop_event.is_set():
            connection.sendall(encode_round(origin=0) + encode_round(origin=9))
        connection.sendall(encode_announcement(SHARED_PREFIX))
        wait_until(lambda: router.get_learned_routes() == {SHARED_PREFIX: 1}, "the flood is read")


def repeat_framing_errors(router: BgpRouter, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        with open_raw_session(router) as connection:
            connection.sendall(bytes(19))
            received = b""
            while encode_message(NOTIFICATION, b"\x01\x01") not in received:
                received += connection.recv(4096)


@pytest.mark.one_data_path
def test_flooding_and_malformed_devices_delay_nobody_else(
        site: NamespaceSite, resources: contextlib.ExitStack, timing: Timing) -> None:
    network = create_network(site)
    routers = [connect_router(network, resources, BIRD, get_site_prefix(250)),
               connect_router(create_network(site), resources, FRR, get_site_prefix(250))]
    flooder, malformer = (BgpRouter(network, resources, name, 65_001) for name in ("flood", "bad"))
    for router in routers:
        router.wait_for_equal_routes()
    expected_connections = [router.list_connections() for router in routers]

    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        stack.callback(stop_event.set)
        futures = [executor.submit(flood_updates, flooder, stop_event),
                   executor.submit(repeat_framing_errors, malformer, stop_event)]
        flooder.wait_for_event("bgp_prefix_limit")
        flooder.wait_for_event("bgp_malformed_update")
        assert "has no marker" in malformer.wait_for_event("bgp_closed")["message"]
        for router, prefix in itertools.product(routers, map(get_site_prefix, range(251, 255))):
            check_route_change(timing, lambda: router.announce_prefix(prefix),
                               lambda: router.probe_outbound_path(prefix))
    for future in futures:
        future.result()

    assert [router.list_connections() for router in routers] == expected_connections
    assert all(router.list_installed_prefixes() == {CLOUD_PREFIX} for router in routers)
