"""Every pair of prefixes that a tunnel reports as covered carries packets, on real devices.

strongSwan and Libreswan have Linux's own ESP here, which accepts a packet only on the child SA of
its most specific policy.
"""

import contextlib
import ipaddress
import itertools
import re
from collections.abc import Iterator, Sequence

import pytest

from harness.cluster import ROUTER_MAC, Resource, make_tunnel_options
from harness.guest import GUEST_TIMEOUT_SECONDS, Guest
from harness.kernel_devices import START_IN_BACKGROUND, KernelStrongSwan, Libreswan, OpenIked
from harness.namespace_site import DEVICE_ADDRESS, VTEP_ADDRESS, NamespaceSite
from harness.process import run_command, wait_until
from harness.strongswan import DAEMON_CONFIG

pytestmark = pytest.mark.interop

CLOUD_HOSTS = ["10.2.0.5", "10.2.1.5", "10.2.4.5"]
GUEST_ADDRESS = "203.0.113.2"


class GuestSite:
    """A guest that has every address of 10.1.0.0/16, and a public address for `peer_address`."""

    def __init__(self, site: NamespaceSite, resources: contextlib.ExitStack) -> None:
        self.site, self.cluster = site, site.cluster
        self.guest = Guest(site.office, "tap0", site.directory / "guest.log", resources)
        site.office.configure_interface("tap0", "203.0.113.1")
        site.office.run_commands("sysctl net.ipv4.ip_forward=1")
        site.gateway.run_commands(f"ip route add 203.0.113.0/24 via {DEVICE_ADDRESS}")
        site.cloud.run_commands(*(f"ip address add {host} dev lo" for host in CLOUD_HOSTS),
                                "ip route add 10.1.0.0/16 via 169.254.0.1 dev vxlan0 onlink")
        self.guest.wait_for_boot()
        self.guest.run_script(f"""
            ip link set lo up
            ip link set eth0 up
            ip address add 10.1.255.1/16 dev lo
            ip address add {GUEST_ADDRESS}/24 dev eth0
            ip route add default via 203.0.113.1""")

    def create_tunnel(self, name: str, remote_prefixes: str) -> None:
        self.tunnel = f"acme/{name}"
        self.set_routes("10.2.0.0/24")
        self.cluster.run_json(f"tunnel create {self.tunnel}", **make_tunnel_options(
            remote_prefix=remote_prefixes, committed_rate="1mbit", peer_id=f"{name}.example"))

    def update_tunnel(self, **options: object) -> None:
        self.cluster.run_json(f"tunnel update {self.tunnel}", **options)

    def show_tunnel(self) -> Resource:
        return self.cluster.run_json(f"tunnel show {self.tunnel}")

    def set_routes(self, prefixes: str) -> None:
        self.cluster.run_json("network update acme/prod", prefix=prefixes, vtep=VTEP_ADDRESS,
                              router_mac=ROUTER_MAC)

    def get_device_config(self, device: str) -> str:
        return self.cluster.run_text(f"tunnel device-config {self.tunnel}", device=device)

    def wait_for_pings(self, office_hosts: Sequence[str], cloud_hosts: Sequence[str]) -> None:
        for office_host, cloud_host in itertools.product(office_hosts, cloud_hosts):
            command = f"ping -nc1 -W1 -I {cloud_host} {office_host}".split()
            wait_until(lambda: "bytes from" in run_command(
                self.site.cloud.command_prefix + command, False).stdout,
                f"{cloud_host} reaches {office_host}", 60)

    def wait_for_coverage(self, coverage: str) -> Resource:
        return wait_until(lambda: (tunnel := self.show_tunnel())["coverage"] == coverage and tunnel,
                          f"the coverage is {coverage}", GUEST_TIMEOUT_SECONDS)

    def count_outbound_policies(self) -> int:
        return len(re.findall(r"src 10\.1\.\S+ dst 10\.2\.\S+\s+dir out (?!action block)",
                              self.guest.run_script("/bin/ip xfrm policy")))


@pytest.fixture(scope="module")
def guest_site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[GuestSite]:
    with contextlib.ExitStack() as resources:
        yield GuestSite(NamespaceSite(tmp_path_factory.mktemp("site"), resources, raw_esp="on"),
                        resources)


@pytest.fixture
def office(guest_site: GuestSite) -> Iterator[GuestSite]:
    yield guest_site
    guest_site.cluster.run_json(f"tunnel delete {guest_site.tunnel}")
    guest_site.guest.run_script("""
        for pid in $(pidof charon pluto iked); do kill -9 $pid || true; done
        while pidof charon pluto iked; do sleep 0.2; done
        rm -rf /run/charon.* /run/pluto /var/lib/ipsec/nss/* /etc/ipsec.d/acme-*
        /bin/ip xfrm state flush
        /bin/ip xfrm policy flush""")


def start_strongswan(office: GuestSite, children: dict[str, tuple[str, str]]) -> None:
    """Each child has the generated settings, among them close_action = start."""
    config = office.get_device_config("strongswan")
    child = re.findall(r"(?s)      acme-\w+ \{.*?\}\n", config)[0]
    office.guest.write_file("/etc/strongswan.conf", DAEMON_CONFIG.replace("kernel-libipsec", ""))
    office.guest.write_file("/etc/swanctl.conf", config.replace(child, "".join(
        re.sub(r"acme-\w+", name, re.sub("local_ts = .*", f"local_ts = {local}", re.sub(
            "remote_ts = .*", f"remote_ts = {remote}", child)))
        for name, (local, remote) in children.items())))
    office.guest.run_script(f"""
        /usr/lib/ipsec/charon {START_IN_BACKGROUND}
        until [ -S /run/charon.vici ]; do sleep 0.2; done
        swanctl --load-all --file /etc/swanctl.conf""")


def start_passive_libreswan(office: GuestSite, extra_settings: str = "") -> None:
    config = office.get_device_config("libreswan").replace("--start", "--add")
    libreswan = Libreswan(office.guest, office.cluster, office.tunnel)
    libreswan.start_daemon()
    libreswan.load_config(config.replace("left=%defaultroute",
                                         f"left={GUEST_ADDRESS}{extra_settings}"))


def is_reported_missing(tunnel: Resource, office_host: str) -> bool:
    return any(ipaddress.ip_address(office_host) in ipaddress.ip_network(prefix)
               for selectors in tunnel["missing_selectors"]
               for prefix in selectors["remote_prefixes"])


def test_strongswan_gets_only_the_difference_of_each_change(office: GuestSite) -> None:
    office.create_tunnel("difference", "10.1.0.0/24")
    start_strongswan(office, {"all": ("10.1.0.0/16", "10.2.0.0/16")})
    office.wait_for_pings(["10.1.0.1"], CLOUD_HOSTS[:1])

    office.set_routes("10.2.0.0/24,10.2.4.0/24")
    office.set_routes("10.2.0.0/23,10.2.4.0/24")
    office.update_tunnel(remote_prefix="10.1.0.0/23")

    office.wait_for_pings(["10.1.0.1", "10.1.1.1"], CLOUD_HOSTS)
    office.wait_for_coverage("full")
    assert "DELETE for ESP" not in (office.site.directory / "guest.log").read_text()
    assert re.search(r"XfrmInTmplMismatch\s+0\n",
                     office.guest.run_script("cat /proc/net/xfrm_stat"))


def test_strongswan_with_nested_children_gets_each_packet_on_the_narrowest(
        office: GuestSite) -> None:
    office.create_tunnel("nested", "10.1.0.0/23")
    start_strongswan(office, {"narrow": ("10.1.0.0/24", "10.2.0.0/24"),
                              "wide": ("10.1.0.0/23", "10.2.0.0/24")})
    wait_until(lambda: office.count_outbound_policies() == 2, "both children exist", 60)

    for child in ("wide", "narrow"):
        old_ids = re.findall(rf"{child}: #\d+", office.guest.run_script("swanctl --list-sas"))
        office.guest.run_script(f"""
            swanctl --rekey --child {child}
            while swanctl --list-sas | grep '{old_ids[0]},.*\\(INSTALLED\\|REKEYING\\|DELETING\\)'
            do sleep 0.2; done""")
        office.wait_for_pings(["10.1.0.1", "10.1.1.1"], CLOUD_HOSTS[:1])


def test_strongswan_with_crossing_children_gets_the_packets_that_match_both_equally(
        office: GuestSite) -> None:
    office.create_tunnel("crossing", "10.1.0.0/23")
    office.set_routes("10.2.0.0/23")

    start_strongswan(office, {"first": ("10.1.0.0/24", "10.2.0.0/23"),
                              "second": ("10.1.0.0/23", "10.2.0.0/24")})

    wait_until(lambda: office.count_outbound_policies() >= 2, "both children exist", 60)
    office.wait_for_pings(["10.1.1.1", "10.1.0.1"], CLOUD_HOSTS[:1])
    office.wait_for_pings(["10.1.0.1"], CLOUD_HOSTS[1:2])


def test_libreswan_gets_each_pair_and_keeps_them_through_refusals(office: GuestSite) -> None:
    office.create_tunnel("pairs", "10.1.0.0/24,10.1.2.0/24")
    office.set_routes("10.2.0.0/24,10.2.4.0/24")
    start_passive_libreswan(office)
    office.update_tunnel(peer_address=GUEST_ADDRESS)
    office.wait_for_coverage("full")

    # Libreswan reads at most 15 selectors.
    office.update_tunnel(remote_prefix="10.1.0.0/16,"
                         + ",".join(f"10.3.{2 * index}.0/24" for index in range(16)))

    def count_refusals() -> int:
        events = office.cluster.run_json(f"tunnel events {office.tunnel}")["events"]
        return sum(event["count"] for event in events if "TS_UNACCEPTABLE" in event["message"])

    wait_until(lambda: count_refusals() >= 4, "two rounds of requests are refused", 60)
    office.wait_for_pings(["10.1.0.1", "10.1.2.1"], CLOUD_HOSTS[::2])
    tunnel = office.wait_for_coverage("partial")
    assert tunnel["child_sa_count"] == 4 and is_reported_missing(tunnel, "10.1.1.1")


def test_libreswan_subnet_within_a_wide_prefix_is_reported_as_missing(office: GuestSite) -> None:
    """With narrowing, Libreswan accepts a further child SA only within a subnet that it hides."""
    hosts = ["10.1.0.1", "10.1.2.1"]
    office.create_tunnel("wide", "10.1.0.0/24,10.1.2.0/24")
    start_passive_libreswan(office, "\n    narrowing=yes")

    office.update_tunnel(remote_prefix="10.1.0.0/16", peer_address=GUEST_ADDRESS)

    wait_until(lambda: "TS_UNACCEPTABLE" in office.cluster.run_text(
        f"tunnel events {office.tunnel}"), "the device refuses the rest", GUEST_TIMEOUT_SECONDS)
    tunnel = office.wait_for_coverage("partial")
    covered_hosts = [host for host in hosts if not is_reported_missing(tunnel, host)]
    assert len(covered_hosts) == office.count_outbound_policies() == 1
    office.wait_for_pings(covered_hosts, CLOUD_HOSTS[:1])

    office.update_tunnel(remote_prefix="10.1.0.0/24,10.1.2.0/24")
    office.wait_for_coverage("full")
    office.wait_for_pings(hosts, CLOUD_HOSTS[:1])


def test_openiked_keeps_its_prefix_through_requests_that_it_ignores(office: GuestSite) -> None:
    """OpenIKED answers every request with its own selectors."""
    office.create_tunnel("openiked", "10.1.0.0/24")
    secret = re.findall(r"secret = 0x(\w+)", office.get_device_config("strongswan"))[0]
    device = OpenIked(office.guest, office.cluster, office.tunnel)
    device.lifetime_seconds = 3600
    device.connect_tunnel(bytes.fromhex(secret).decode())
    office.wait_for_pings(["10.1.0.1"], CLOUD_HOSTS[:1])

    office.update_tunnel(remote_prefix="10.1.0.0/24,10.1.2.0/24")

    wait_until(lambda: "the peer answered a request" in office.cluster.run_text(
        f"tunnel events {office.tunnel}"), "the answer counts as a refusal", 60)
    office.wait_for_pings(["10.1.0.1"], CLOUD_HOSTS[:1])
    assert is_reported_missing(office.wait_for_coverage("partial"), "10.1.2.1")


def test_gateway_connects_to_openiked_despite_its_offers_of_ml_kem(office: GuestSite) -> None:
    office.create_tunnel("passive", "10.1.0.0/24")
    secret = re.findall(r"secret = 0x(\w+)", office.get_device_config("strongswan"))[0]
    device = OpenIked(office.guest, office.cluster, office.tunnel)
    device.lifetime_seconds, device.mode = 3600, "passive"
    device.connect_tunnel(bytes.fromhex(secret).decode())

    office.update_tunnel(peer_address=GUEST_ADDRESS, default_identity="gateway_id")

    office.wait_for_pings(["10.1.0.1"], CLOUD_HOSTS[:1])


@pytest.mark.parametrize("device", ["strongswan", "libreswan"])
def test_linux_sends_no_cleartext_while_the_tunnel_is_down(office: GuestSite, device: str) -> None:
    office.create_tunnel(f"down-{device}", "10.1.0.0/24")
    device_type = KernelStrongSwan if device == "strongswan" else Libreswan
    device_type(office.guest, office.cluster, office.tunnel).connect_tunnel("")
    office.wait_for_pings(["10.1.0.1"], CLOUD_HOSTS[:1])

    office.update_tunnel(disabled="true")

    wait_until(lambda: "aead" not in office.guest.run_script("/bin/ip xfrm state"),
               "the device has no child SA", GUEST_TIMEOUT_SECONDS)
    assert re.search(r"src 10\.1\.0\.0/24 dst 10\.2\.0\.0/24\s+dir out",
                     office.guest.run_script("/bin/ip xfrm policy"))
