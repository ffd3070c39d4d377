"""Learned routes among configured ones, what shows them, and the generated files for BGP."""

import contextlib
import itertools
import re
from collections.abc import Iterator

import pytest

from harness.api import CheckedConnection
from harness.bgp_daemons import BIRD, FRR, BgpDaemon
from harness.bgp_site import (DEVICE_AS, SITE_PREFIX, BgpNetwork, BgpRouter, get_prefix_host,
                              get_site_prefix)
from harness.browser import open_browser
from harness.cluster import CLOUD_HOST, CLOUD_PREFIX, scrape_metrics
from harness.guest import GUEST_TIMEOUT_SECONDS, Guest
from harness.kernel_devices import KernelDevice, KernelStrongSwan, Libreswan
from harness.laptop import ADDRESS_POOL, Laptop, RemoteEndpoint
from harness.namespace import NetworkNamespace
from harness.namespace_site import NamespaceSite
from harness.office import probe_path
from harness.process import run_command, wait_until
from harness.radius import RadiusServer
from harness.strongswan import run_strongswan

pytestmark = pytest.mark.interop

tenant_numbers = itertools.count()


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, data_path: str) -> Iterator[NamespaceSite]:
    with contextlib.ExitStack() as resources:
        yield NamespaceSite(tmp_path_factory.mktemp("site"), resources, data_path)


@pytest.fixture
def network(site: NamespaceSite) -> BgpNetwork:
    tenant = f"tenant-{next(tenant_numbers)}"
    site.cluster.run_json(f"tenant create {tenant}")
    return BgpNetwork(site, tenant)


def connect_static_office(network: BgpNetwork, resources: contextlib.ExitStack,
                          prefix: str) -> NetworkNamespace:
    """Creates the tunnel TENANT/static."""
    tunnel, cluster = f"{network.tenant}/static", network.cluster
    namespace = network.site.add_namespace()
    namespace.run_commands(f"ip address add {get_prefix_host(prefix)}/32 dev lo")
    cluster.run_json(f"tunnel create {tunnel}", network=network.name, remote_prefix=prefix,
                     peer_id=f"static.{network.tenant}.example", committed_rate="1mbit")
    resources.callback(cluster.run_json, f"tunnel delete {tunnel}")
    directory = network.site.directory / f"static-{network.tenant}"
    directory.mkdir()
    resources.enter_context(run_strongswan(
        namespace, cluster.run_text(f"tunnel device-config {tunnel}", device="strongswan"),
        directory))
    wait_until(lambda: probe_path(network.cloud, CLOUD_HOST, namespace, get_prefix_host(prefix)),
               f"{tunnel} carries {prefix}")
    return namespace


@pytest.mark.dpdk
def test_learned_route_yields_to_configured_ones(network: BgpNetwork,
                                                 resources: contextlib.ExitStack) -> None:
    cluster = network.cluster
    own_prefix, static_prefix, pool = (get_site_prefix(number) for number in (1, 2, 3))
    router = BgpRouter(network, resources, "dc")
    for prefix in (own_prefix, static_prefix, pool):
        router.announce_prefix(prefix)
    router.start_daemon(BIRD)
    for prefix in (own_prefix, static_prefix, pool):
        router.wait_for_paths(prefix)
    assert not router.probe_inbound_path(get_site_prefix(4))
    assert network.site.gateway.call_function(lambda: cluster.get_drop_count("no_source_route")) > 0

    connect_static_office(network, resources, static_prefix)
    cluster.run_json(f"endpoint create {network.path}", address_pool=pool, committed_rate="1mbit")

    for prefix in (static_prefix, pool):
        wait_until(lambda: not router.probe_inbound_path(prefix), f"{prefix} is no valid source")
        wait_until(lambda: not router.probe_outbound_path(prefix), f"{prefix} has left the tunnel")
    cluster.run_json(f"tunnel update {network.tenant}/static", route_priority=1)
    wait_until(lambda: router.probe_inbound_path(static_prefix), "the prefix is shared")
    assert not router.probe_outbound_path(static_prefix)
    cluster.run_json(f"tunnel move {router.tunnel}")
    router.wait_for_paths(own_prefix)
    assert not router.probe_inbound_path(pool)


@pytest.mark.one_data_path
def test_live_tunnel_changes_from_static_routes_to_bgp_and_back(
        network: BgpNetwork, resources: contextlib.ExitStack) -> None:
    """The device is route-based, so it always proposes the wide selectors."""
    learned_prefix, static_prefix = get_site_prefix(1), get_site_prefix(2)
    router = BgpRouter(network, resources, "dc")
    # strongSwan needs an address within narrowed selectors.
    router.namespace.run_commands(f"ip route add {CLOUD_PREFIX} dev ipsec0 metric 1000",
                                  f"ip address add {get_prefix_host(static_prefix)}/32 dev lo")
    update_command = f"tunnel update {router.tunnel}"
    network.cluster.run_json(update_command, bgp_peer_as="none", remote_prefix=static_prefix)
    router.wait_for_paths(static_prefix)
    router.strongswan.run_swanctl(f"--rekey --reauth --ike {router.tunnel.replace('/', '-')}")
    wait_until(lambda: static_prefix in router.strongswan.run_swanctl("--list-sas"),
               "the gateway has narrowed the selectors")

    network.cluster.run_json(update_command, bgp_peer_as=DEVICE_AS)
    router.announce_prefix(learned_prefix)
    router.start_daemon(BIRD)

    router.wait_for_paths(learned_prefix)
    router.wait_for_paths(static_prefix)

    network.cluster.run_json(update_command, bgp_peer_as="none")

    wait_until(lambda: not router.probe_inbound_path(learned_prefix), "the source has no route")
    wait_until(lambda: not router.probe_outbound_path(learned_prefix), "the route is gone")
    router.wait_for_paths(static_prefix)


@pytest.mark.one_data_path
def test_static_office_reaches_the_allowed_range_of_a_bgp_office(
        network: BgpNetwork, resources: contextlib.ExitStack) -> None:
    static_prefix, learned_prefix = get_site_prefix(200), get_site_prefix(1)
    network.cluster.run_json(f"network update {network.path}", transit="on")
    router = BgpRouter(network, resources, "dc", bgp_allowed_prefix="10.50.0.0/20")
    router.namespace.run_commands(f"ip route delete local {SITE_PREFIX} dev lo",
                                  f"ip route add local {learned_prefix} dev lo")
    router.announce_prefix(learned_prefix)
    router.start_daemon(BIRD)
    office = connect_static_office(network, resources, static_prefix)

    ends = [(office, get_prefix_host(static_prefix)),
            (router.namespace, get_prefix_host(learned_prefix))]
    for (sender, source), (receiver, destination) in itertools.permutations(ends):
        wait_until(lambda: probe_path(sender, source, receiver, destination),
                   f"{source} reaches {destination}")


def connect_transit_offices(network: BgpNetwork, resources: contextlib.ExitStack,
                            selectors: list[str]) -> list[tuple[BgpRouter, str]]:
    """Return two routers of a network with a default route, and a host behind each."""
    options = " ".join(f"--selector {selector}" for selector in selectors)
    network.cluster.run_json(f"network update {network.path} {options}", transit="on")
    network.toggle_route("0.0.0.0/0")
    offices = []
    for number in (1, 2):
        router = BgpRouter(network, resources, f"dc{number}", 65_000 + number)
        prefix = get_site_prefix(number)
        router.namespace.run_commands(f"ip route delete local {SITE_PREFIX} dev lo",
                                      f"ip route add local {prefix} dev lo")
        router.announce_prefix(prefix)
        router.start_daemon(BIRD)
        offices.append((router, get_prefix_host(prefix)))
    for (router, _), number in zip(offices, (2, 1)):
        wait_until(lambda: get_site_prefix(number) in router.list_installed_prefixes(),
                   f"{router.tunnel} has learned {get_site_prefix(number)}")
    return offices


def test_offices_outside_the_selectors_reach_each_other_despite_a_default_route(
        network: BgpNetwork, resources: contextlib.ExitStack) -> None:
    offices = connect_transit_offices(network, resources, [CLOUD_PREFIX])

    for (sender, source), (receiver, destination) in itertools.permutations(offices):
        wait_until(lambda: probe_path(sender.namespace, source, receiver.namespace, destination),
                   f"{source} reaches {destination}")


@pytest.mark.one_data_path
@pytest.mark.parametrize("selector", [SITE_PREFIX, pytest.param(
    "10.50.2.0/23", marks=pytest.mark.xfail(
        strict=True, reason="the packet returns from the VTEP with an excluded source"))])
def test_office_reaches_one_within_the_selectors_through_the_vtep(
        network: BgpNetwork, resources: contextlib.ExitStack, selector: str) -> None:
    network.cloud.run_commands("sysctl -w net.ipv4.ip_forward=1")
    (sender, source), (receiver, destination) = connect_transit_offices(
        network, resources, [CLOUD_PREFIX, selector])

    def probe_outcome() -> str | None:
        if probe_path(sender.namespace, source, receiver.namespace, destination):
            return "delivered"
        drops = network.cluster.run_json(f"tunnel show {receiver.tunnel}")["drops"]
        is_dropped = selector != SITE_PREFIX and "selector_mismatch" in str(drops)
        return "dropped" if is_dropped else None

    assert wait_until(probe_outcome, "the packet is delivered or dropped") == "delivered"


def test_unleased_pool_address_reaches_no_office(network: BgpNetwork,
                                                 resources: contextlib.ExitStack) -> None:
    pool = get_site_prefix(200)
    router = BgpRouter(network, resources, "dc")
    router.announce_prefix(SITE_PREFIX)
    router.start_daemon(BIRD)
    router.wait_for_paths(pool)

    network.cluster.run_json(f"endpoint create {network.path}", address_pool=pool,
                             committed_rate="1mbit")

    wait_until(lambda: not router.probe_outbound_path(pool), f"no packet to {pool} arrives")
    router.wait_for_paths(get_site_prefix(1))
    network.cluster.run_json(f"endpoint delete {network.path}")
    router.wait_for_paths(pool)


@pytest.mark.one_data_path
def test_radius_server_in_a_bgp_office_learns_the_service_address(
        site: NamespaceSite, resources: contextlib.ExitStack) -> None:
    site.cluster.run_json("tenant create directory")
    network = BgpNetwork(site, "directory", "prod")
    prefix = get_site_prefix(1)
    router = BgpRouter(network, resources, "dc")
    router.announce_prefix(prefix)
    router.start_daemon(BIRD)
    endpoint = RemoteEndpoint(site, resources, network.tenant, network.cloud)
    network.cloud.run_commands(f"ip route add {ADDRESS_POOL} via 169.254.0.1 dev vxlan0 onlink")

    server = RadiusServer(endpoint, router.namespace, get_prefix_host(prefix),
                          {"alice": 'Class = "staff"'})

    router.wait_for_equal_routes(frozenset([server.service_address]))
    session = Laptop(endpoint, "password", is_local=False).sign_in()
    server.wait_for_record(session["name"], "Start")
    site.cluster.run_json(f"endpoint update {endpoint.name}", radius_server="")
    server.wait_for_record(session["name"], "Stop")
    # The network keeps the address for about a minute, so that the last Stops arrive.
    wait_until(lambda: server.service_address not in router.list_installed_prefixes(),
               "the service address is withdrawn", timeout=180)
    router.wait_for_equal_routes()


@pytest.mark.one_data_path
@pytest.mark.parametrize("daemon", [BIRD, FRR], ids=[BIRD.name, FRR.name])
def test_generated_file_announces_only_private_networks(
        network: BgpNetwork, resources: contextlib.ExitStack, daemon: BgpDaemon) -> None:
    network.toggle_route("fd00:2::/64")
    router = BgpRouter(network, resources, "dc")
    private_prefixes = [get_site_prefix(1), "fd00:50:1::/64"]
    for address in ("10.50.1.1/24", "fd00:50:1::1/64 nodad", "203.0.113.1/24"):
        router.namespace.run_commands(f"ip address add {address} dev lan0")

    router.start_daemon(daemon, network.cluster.run_text(f"tunnel device-config {router.tunnel}",
                                                         device=daemon.name))

    wait_until(lambda: sorted(router.get_learned_routes()) == private_prefixes,
               "the gateway has learned the private networks")
    wait_until(lambda: router.list_installed_prefixes() == network.prefixes,
               "the router has learned the network's prefixes")
    router.wait_for_paths(private_prefixes[0])


@pytest.mark.one_data_path
def test_session_and_routes_are_shown_everywhere(network: BgpNetwork,
                                                 resources: contextlib.ExitStack) -> None:
    cluster = network.cluster
    router = BgpRouter(network, resources, "dc", bgp_allowed_prefix="10.50.0.0/20")

    def diagnose_session() -> str:
        [check] = (check for check in cluster.run_json(f"tunnel diagnose {router.tunnel}")["checks"]
                   if check["leg"] == "bgp")
        return f"{check['status']}: {check['detail']}"

    wait_until(lambda: diagnose_session().startswith("failed"), "the missing session is reported")
    router.announce_prefix(get_site_prefix(1), has_long_path=True)
    router.announce_prefix(get_site_prefix(100))
    router.start_daemon(BIRD)
    kinds = ("learned", "advertised", "rejected")
    wait_until(lambda: all(router.show_routes()[kind] for kind in kinds),
               "the routes are exchanged")

    wait_until(lambda: diagnose_session().startswith("ok"), "the session is reported as working")
    as_path = " ".join([str(DEVICE_AS)] * 3)
    assert re.search(rf"10.50.1.0/24 +in use +0 +{as_path}\n(?s:.*){CLOUD_PREFIX}\n"
                     r"(?s:.*)10.50.100.0/24 .*bgp_allowed_prefixes",
                     cluster.run_text(f"tunnel routes {router.tunnel}"))
    assert re.search(rf"10.50.1.0/24 +bgp +dc +0 +{as_path}\n",
                     cluster.run_text(f"network routes {network.path}"))
    resources.enter_context(network.site.gateway.enter_with_calling_thread())
    api = CheckedConnection(cluster)
    for path in (f"networks/{network.name}/routes", "tunnels/dc/routes"):
        api.call_api("GET", f"/v1/tenants/{network.tenant}/{path}")
    controller = cluster.list_processes()["controller-1"]
    expected_samples = {'ipsecgw_controller_bgp_sessions{state="established"}': 1.0,
                        "ipsecgw_controller_bgp_learned_prefixes": 1.0}
    wait_until(lambda: expected_samples.items() <= scrape_metrics(controller).items(),
               "the metrics have the session")
    with open_browser() as browser:
        browser.sign_in(cluster.run_json("cluster status")["api_endpoints"][0], api.token,
                        f"/tunnels/{router.tunnel}")
        browser.wait_for_text("dd", "established")
        browser.wait_for_text("li", "10.50.1.0/24", "learned", as_path)
        browser.wait_for_text("li", "10.50.100.0/24", "rejected")
        assert browser.take_errors() == []


@pytest.mark.one_data_path
@pytest.mark.parametrize("device_type", [KernelStrongSwan, Libreswan])
def test_generated_files_route_with_kernel_esp(network: BgpNetwork, resources: contextlib.ExitStack,
                                               device_type: type[KernelDevice]) -> None:
    """strongSwan has an XFRM interface. Libreswan is policy-based, and so narrows the selectors."""
    cluster, tunnel = network.cluster, f"{network.tenant}/dc"
    device, host = device_type.__name__.lower().removeprefix("kernel"), "10.50.1.1"
    cluster.run_json(f"tunnel create {tunnel}", network=network.name, committed_rate="1mbit",
                     peer_id=f"dc.{network.tenant}.example", inside_address="169.254.10.1/30",
                     bgp_peer_as=DEVICE_AS)
    resources.callback(cluster.run_json, f"tunnel delete {tunnel}")
    router = network.site.add_namespace()
    guest = Guest(router, "tap0", network.site.directory / f"{device}.log", resources)
    router.configure_interface("tap0", "192.168.7.1")
    router.run_commands("sysctl -w net.ipv4.ip_forward=1",
                        "nft add table ip nat ; add chain ip nat out "
                        "{ type nat hook postrouting priority 100 ; masquerade ; }")
    guest.wait_for_boot()
    guest.run_script(f"""
        ip link set lo up
        ip link set eth0 up
        ip address add 192.168.7.2/24 dev eth0
        ip route add default via 192.168.7.1
        /bin/ip link add lan0 up type dummy
        ip address add {host}/24 dev lan0""")

    config = cluster.run_text(f"tunnel device-config {tunnel}", device=device)
    # The shell would run the simpler ip of BusyBox.
    guest.run_script("\n".join("/bin/" + line for line in re.findall(r"(?m)^# \$ (.*)", config)))
    device_type(guest, cluster, tunnel).connect_tunnel(psk="")
    guest.write_file("/etc/bird.conf",
                     cluster.run_text(f"tunnel device-config {tunnel}", device="bird"))
    guest.run_script("bird -c /etc/bird.conf -s /run/bird.ctl")

    ping_command = network.cloud.command_prefix + f"ping -c 1 -W 0.5 {host}".split()
    wait_until(lambda: run_command(ping_command, False).returncode == 0, f"{host} answers",
               GUEST_TIMEOUT_SECONDS)
    assert cluster.run_json(f"tunnel show {tunnel}")["coverage"] == "full"
