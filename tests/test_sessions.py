"""Initiation, dead peers, reauthentication, redundancy and live changes, against strongSwan."""

import contextlib
import os
import re
import signal
import time
from collections.abc import Iterator

import pytest

from harness.certificate_office import CertificateOffice
from harness.cluster import CLOUD_HOST, OFFICE_HOST, make_tunnel_options
from harness.namespace import NetworkNamespace
from harness.namespace_site import DEVICE_ADDRESS, GATEWAY_ADDRESS, VTEP_ADDRESS, VXLAN_ADDRESS
from harness.office import CLOUD_HOSTS, NO_RESTART, OFFICE_HOSTS, RESPONDER_ONLY, Office, OfficeSite
from harness.pki import create_authority, write_file
from harness.process import run_in_background, wait_until

pytestmark = pytest.mark.interop

FLOW_PORTS = range(20000, 20024)


@pytest.fixture(scope="module")
def second_namespace(office_site: OfficeSite) -> Iterator[NetworkNamespace]:
    """The office's second device, on a link of its own. It has OFFICE_HOST too."""
    with contextlib.closing(NetworkNamespace()) as namespace:
        office_site.gateway.add_link("wan1", "203.0.113.1", namespace, "203.0.113.2")
        namespace.run_commands(f"ip address add {OFFICE_HOST}/32 dev lo",
                               f"ip route add {GATEWAY_ADDRESS} via 203.0.113.1")
        yield namespace


def count_handshakes(office: Office) -> int:
    return len(re.findall(r"authentication of \S+ with .* successful", office.read_device_log()))


def test_gateway_initiates_and_reconnects_to_a_restarted_device(office: Office) -> None:
    office.start_device(office.get_device_config(**RESPONDER_ONLY, secret="wrong"))
    office.update_tunnel(peer_address=DEVICE_ADDRESS, dpd_delay="2s", dpd_timeout="7s")
    assert office.wait_for_event("authentication_failed")["advice"]

    office.kill_device()
    # The device lacks the gateway's first group.
    office.connect_device(**RESPONDER_ONLY, proposals="aes128-sha256-modp2048")
    for _ in office.iterate_placements():
        office.wait_for_paths()
    assert count_handshakes(office) == 1

    office.kill_device()
    office.start_device(office.get_device_config(**RESPONDER_ONLY))
    assert DEVICE_ADDRESS in office.wait_for_event("peer_unresponsive")["message"]
    office.wait_for_paths()


def test_peer_address_cannot_be_internal(office: Office) -> None:
    for address in (GATEWAY_ADDRESS, VXLAN_ADDRESS, VTEP_ADDRESS, CLOUD_HOST, "127.0.0.1"):
        error = office.site.cluster.run_expecting_error(f"tunnel update {office.tunnel}",
                                                        peer_address=address)
        assert f"{address} is not a public unicast address" in error
    assert office.show_tunnel()["peer_address"] is None


def test_initiating_gateway_reports_an_untrusted_certificate(office_site: OfficeSite) -> None:
    with contextlib.ExitStack() as resources:
        office = CertificateOffice(office_site, resources)
        office.update_tenant(ca_certificates=create_authority("other").encode_certificate())
        office.verify_identity(DEVICE_ADDRESS)
        office.start_device(office.get_device_config(**RESPONDER_ONLY))
        office.update_tunnel(peer_address=DEVICE_ADDRESS)

        assert office.wait_for_event("certificate_untrusted")["advice"]
        assert office.show_tunnel()["state"] == "down"


@pytest.mark.parametrize("initiator", ["device", "gateway"])
def test_reauth_lifetime_causes_handshakes_without_loss(office: Office, initiator: str) -> None:
    if initiator == "gateway":
        office.update_tunnel(peer_address=DEVICE_ADDRESS)
    office.connect_device("make_before_break = yes",
                          **(RESPONDER_ONLY if initiator == "gateway" else NO_RESTART))

    with office.expect_no_loss():
        office.update_tunnel(reauth_lifetime="10s")
        office.replace_sa("ESTABLISHED")

    assert count_handshakes(office) >= 2


def test_byte_lifetime_and_a_failover_cause_rekeys(office: Office) -> None:
    office.update_tunnel(child_lifetime_bytes="1 MB")
    assert office.show_tunnel()["child_lifetime_bytes"] == 1_000_000
    office.connect_device(**NO_RESTART)

    def count_rekeys() -> int:
        """The gateway deletes the old child once its node has the new one."""
        return office.read_device_log().count("received DELETE for ESP CHILD_SA")

    command = f"ping -q -s 1200 -i 0.002 -I {OFFICE_HOST} {CLOUD_HOST}".split()
    with run_in_background(office.namespace.command_prefix + command, office.directory / "log"):
        wait_until(count_rekeys, "the gateway rekeys the child")
    office.update_tunnel(child_lifetime_bytes="1 GB")
    rekey_count = count_rekeys()
    office.kill_node()
    wait_until(lambda: count_rekeys() > rekey_count, "the gateway rekeys after the failover")
    office.wait_for_paths()
    assert count_handshakes(office) == 1


def test_hexadecimal_key_authenticates_and_is_exported(office: Office) -> None:
    key = "0x00ff80c3" + "a1" * 28
    office.update_tunnel(psk_hex_file=write_file(office.directory / "key", key.upper() + "\r\n"))
    office.connect_device(secret=key)
    [tunnel] = office.site.cluster.run_json("export acme --secrets")["tunnels"]
    assert tunnel["psk_hex"] == key and "psk" not in tunnel


def test_standby_and_flow_hashed_tunnels(office: Office,
                                         second_namespace: NetworkNamespace) -> None:
    assert "route_priority" in office.site.cluster.run_expecting_error(
        "tunnel create acme/standby", **make_tunnel_options(route_priority=20))
    office.update_tunnel(route_priority=10, dpd_delay="1s")
    standby = Office(office.site, office.resources, "standby", second_namespace, route_priority=20)
    standby.connect_device()
    office.connect_device()
    for _ in office.iterate_placements():
        wait_until(lambda: all(office.probe_outbound_path(port) for port in FLOW_PORTS),
                   "the active tunnel has every flow")

    os.kill(office.device.pid, signal.SIGSTOP)
    standby.wait_for_paths()
    assert office.wait_for_event("routes_withdrawn")["advice"]
    assert office.show_tunnel()["are_routes_withdrawn"]
    os.kill(office.device.pid, signal.SIGCONT)
    office.wait_for_paths()
    office.wait_for_event("routes_restored")

    standby.update_tunnel(route_priority=10)
    for carrier in (standby, office):
        wait_until(lambda: any(carrier.probe_outbound_path(port) for port in FLOW_PORTS),
                   f"{carrier.tunnel} has a flow")
    standby.device.run_swanctl("--terminate --ike acme-standby")
    wait_until(lambda: all(office.probe_outbound_path(port) for port in FLOW_PORTS),
               "the remaining tunnel has every flow")
    assert count_handshakes(office) == 1


@pytest.mark.acceptance
def test_traffic_leaves_a_dead_device_with_default_timers(
        office: Office, second_namespace: NetworkNamespace) -> None:
    office.update_tunnel(route_priority=10)
    standby = Office(office.site, office.resources, "standby", second_namespace, route_priority=20)
    standby.connect_device()
    office.connect_device()

    os.kill(office.device.pid, signal.SIGKILL)
    start_time = time.monotonic()
    standby.wait_for_paths()

    outage_seconds = time.monotonic() - start_time
    print(f"outage_seconds={outage_seconds:.2f}")
    assert outage_seconds < 7
    assert office.show_tunnel()["state"] == "down"


def test_prefixes_rates_and_psk_change_on_a_live_tunnel(office: Office) -> None:
    def wait_until_blocked(office_host: str, cloud_host: str) -> None:
        wait_until(lambda: not any(office.probe_paths(office_host, cloud_host)),
                   f"nothing passes between {office_host} and {cloud_host}")

    office.set_prefixes(OFFICE_HOSTS[:2], CLOUD_HOSTS[:1])
    office.connect_device(**NO_RESTART, local_ts="10.1.0.0/16", remote_ts="10.2.0.0/16")
    psk_path = office.directory / "psk"
    psk_path.write_text("the second pre-shared key\n")

    with office.expect_no_loss():
        office.update_tunnel(psk_file=psk_path, committed_rate="30mbit", peak_rate="40mbit")
        office.set_prefixes(OFFICE_HOSTS, CLOUD_HOSTS)
        office.wait_for_paths(OFFICE_HOSTS, CLOUD_HOSTS)
        office.set_prefixes(OFFICE_HOSTS[::2], CLOUD_HOSTS[:1])
        wait_until_blocked(OFFICE_HOSTS[1], CLOUD_HOST)
        wait_until_blocked(OFFICE_HOST, CLOUD_HOSTS[1])
    for _ in office.iterate_placements():
        assert not any(office.probe_paths(OFFICE_HOSTS[1], CLOUD_HOST))
    office.replace_sa("ESTABLISHED", "--ike-id")
    office.wait_for_paths(OFFICE_HOSTS[::2])
    assert count_handshakes(office) == 1

    office.device.run_swanctl("--rekey --reauth --ike acme-office")
    office.wait_for_event("wrong_key")
    office.kill_device()
    office.connect_device()
