"""Libreswan connects with the generated file, whatever the tunnel's identity and prefixes."""

import contextlib
import re
import time
from collections.abc import Iterator

import pytest

from harness.cluster import CLOUD_HOST, CLOUD_PREFIX, ROUTER_MAC, make_tunnel_options
from harness.guest import Guest
from harness.kernel_devices import CertifiedLibreswan, Libreswan
from harness.namespace_site import DEVICE_ADDRESS, VTEP_ADDRESS, NamespaceSite

pytestmark = pytest.mark.interop

CLOUD_IPV6_HOST = "fd02::5"
Device = tuple[NamespaceSite, Guest]


@pytest.fixture(scope="module")
def device(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Device]:
    """A guest behind the office's router, and a network with IPv4 and IPv6."""
    with contextlib.ExitStack() as resources:
        site = NamespaceSite(tmp_path_factory.mktemp("site"), resources, raw_esp="on")
        guest = Guest(site.office, "tap0", site.directory / "guest.log", resources)
        site.office.configure_interface("tap0", "198.18.1.1")
        site.office.run_commands("sysctl net.ipv4.ip_forward=1")
        site.gateway.run_commands(f"ip route add 198.18.0.0/16 via {DEVICE_ADDRESS}")
        site.cluster.run_json("network update acme/prod", prefix=f"{CLOUD_PREFIX},fd02::/64",
                              vtep=VTEP_ADDRESS, router_mac=ROUTER_MAC)
        site.cloud.run_commands(f"ip address add {CLOUD_IPV6_HOST}/64 dev vxlan0 nodad",
                                "ip route add fd01::/64 via fe80::1 dev vxlan0")
        guest.wait_for_boot()
        guest.run_script("""
            ip link set lo up
            ip link set eth0 up
            ip address add 198.18.1.2/24 dev eth0
            ip route add default via 198.18.1.1
            ip -6 route add default dev eth0""")
        CertifiedLibreswan(guest, site.cluster, "acme/email").start_daemon()
        yield site, guest


def check_ping(guest: Guest, host: str, cloud_host: str) -> None:
    assert "bytes from" in guest.run_script(
        f"for count in $(seq 30); do ping -c 1 -W 1 -I {host} {cloud_host} && break; done")


@pytest.mark.parametrize("name, hosts, options", [
    ("email", ["10.1.0.10"],
     {"peer_id": CertifiedLibreswan.email_address, "authentication": "certificate"}),
    ("subject", ["10.1.0.20"], {"peer_id": "C=DE, O=Müller\\, Sohn, street=Hof 1, CN=office"}),
    ("dual", ["10.1.0.30", "10.1.0.40", "fd01::30", "fd01::40"], {"peer_id": "dual.example"})])
def test_every_host_reaches_the_network(device: Device, name: str, hosts: list[str],
                                        options: dict[str, str]) -> None:
    site, guest = device
    site.cluster.run_json(f"tunnel create acme/{name}", **make_tunnel_options(
        remote_prefix=",".join(hosts), committed_rate="1mbit", **options))
    guest.run_script("\n".join(f"ip address add {host} dev lo" for host in hosts))

    Libreswan(guest, site.cluster, f"acme/{name}").load_connection()

    for host in hosts:
        check_ping(guest, host, CLOUD_IPV6_HOST if ":" in host else CLOUD_HOST)


def test_regenerated_file_replaces_the_loaded_connections(device: Device) -> None:
    site, guest = device
    hosts, added_cloud_host = ["10.1.0.50", "10.1.0.60"], "10.2.2.1"
    site.cluster.run_json("tunnel create acme/reload.1", **make_tunnel_options(
        remote_prefix=",".join([*hosts, "fd01::50"]), committed_rate="1mbit",
        peer_id="reload.example"))
    guest.run_script("\n".join(f"ip address add {host} dev lo" for host in hosts))
    libreswan = Libreswan(guest, site.cluster, "acme/reload.1")
    libreswan.load_connection()
    site.cloud.run_commands(f"ip address add {added_cloud_host} dev lo nodad")
    site.cluster.run_json("network add-route acme/prod", prefix="10.2.2.0/24", vtep=VTEP_ADDRESS,
                          router_mac=ROUTER_MAC)
    site.cluster.run_json("tunnel update acme/reload.1", remote_prefix=",".join(hosts))

    libreswan.load_connection()

    for host in hosts:
        for cloud_host in (CLOUD_HOST, added_cloud_host):
            check_ping(guest, host, cloud_host)
    assert "acme-reload.1+1" not in guest.run_script("ipsec auto --status")


@pytest.mark.acceptance
def test_added_prefix_keeps_a_libreswan_with_its_own_pfs_group(device: Device) -> None:
    site, guest = device
    hosts = ["10.1.0.70", "10.1.0.80"]
    site.cluster.run_json("tunnel create acme/pfs", **make_tunnel_options(
        remote_prefix=",".join(hosts), committed_rate="1mbit", peer_id="pfs.example"))
    for host in hosts:
        guest.run_script(f"ip address add {host} dev lo")
    config = site.cluster.run_text("tunnel device-config acme/pfs", device="libreswan")
    config = re.sub(" esp=.*", " esp=aes_gcm256-null;dh20", config)
    site.cluster.run_json("tunnel update acme/pfs", remote_prefix=hosts[0])
    # The command would wait for the child SA that the gateway refuses.
    config = config.replace("--start acme-pfs", "--start acme-pfs > /dev/null 2>&1 &")
    Libreswan(guest, site.cluster, "acme/pfs").load_config(config)
    check_ping(guest, hosts[0], CLOUD_HOST)

    site.cluster.run_json("tunnel update acme/pfs", remote_prefix=",".join(hosts))
    time.sleep(10)  # Covers the gateway's request and the write of its events.

    events = site.cluster.run_json("tunnel events acme/pfs")["events"]
    assert not any("INVALID_SYNTAX" in event["message"] for event in events)
    for host in hosts:
        check_ping(guest, host, CLOUD_HOST)
