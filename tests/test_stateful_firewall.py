"""An idle device without NAT stays reachable behind a firewall that forgets flows after 30 s."""

import contextlib
import socket
import time
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, CLOUD_PREFIX, OFFICE_HOST, OFFICE_PREFIX, PEER_ID
from harness.ike_initiator import InitiatorConfig
from harness.namespace import NetworkNamespace
from harness.namespace_site import DEVICE_ADDRESS
from harness.office import NO_RESTART, Office, OfficeSite
from harness.pki import write_file
from harness.process import wait_until
from harness.scapy_endpoints import ScapyPeer, build_udp_packet
from harness.traffic_history import Exchange

pytestmark = [pytest.mark.interop, pytest.mark.acceptance]

FLOW_TIMEOUT_SECONDS = 30
PSK = "the key of the raw ESP device"


def enable_firewall(namespace: NetworkNamespace) -> None:
    namespace.run_commands(
        "nft add table ip firewall",
        "nft add chain ip firewall input { type filter hook input priority 0 ; }",
        "nft add rule ip firewall input iifname wan0 ct state new drop",
        *(f"sysctl net.netfilter.nf_conntrack_{name}={FLOW_TIMEOUT_SECONDS}"
          for name in ("udp_timeout", "udp_timeout_stream", "generic_timeout")))


def stay_idle_through_transfers(office: Office) -> None:
    time.sleep(FLOW_TIMEOUT_SECONDS / 3)
    office.site.cluster.run_json(f"tunnel move {office.tunnel}")
    time.sleep(FLOW_TIMEOUT_SECONDS / 3)
    office.kill_node()
    time.sleep(FLOW_TIMEOUT_SECONDS + 5)


def test_encapsulated_esp(office: Office) -> None:
    enable_firewall(office.namespace)
    office.connect_device(**NO_RESTART, encap="no")
    stay_idle_through_transfers(office)
    wait_until(office.probe_outbound_path, "a datagram reaches the office", 2)
    assert "sending keep alive" not in office.read_device_log()


def test_raw_esp_and_its_ike_flow(tmp_path: Path, data_path: str) -> None:
    with contextlib.ExitStack() as resources:
        site = OfficeSite(tmp_path, resources, data_path, raw_esp="on")
        enable_firewall(site.office)
        office = Office(site, resources, psk_file=write_file(tmp_path / "psk", PSK))
        ike_socket = resources.enter_context(site.office.open_udp_socket())
        ike_socket.bind((DEVICE_ADDRESS, 500))
        esp_socket = resources.enter_context(site.office.call_function(
            lambda: socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ESP)))
        for device_socket in (ike_socket, esp_socket):
            device_socket.settimeout(5)
        tunnel = office.show_tunnel()
        config = InitiatorConfig(PEER_ID, tunnel["gateway_id"], PSK, OFFICE_PREFIX, CLOUD_PREFIX,
                                 has_nat_traversal=False)
        peer = ScapyPeer(ike_socket, tunnel, config, esp_socket)
        peer.send_packet(build_udp_packet(OFFICE_HOST, CLOUD_HOST, b"opens the flow"))
        assert peer.receive_packet().endswith(b"opens the flow")  # In an ICMP error.

        stay_idle_through_transfers(office)

        with site.cloud.open_udp_socket() as cloud_socket:
            cloud_socket.sendto(b"after the timeout", (OFFICE_HOST, 9))
        assert peer.receive_packet().endswith(b"after the timeout")
        office.update_tunnel(dpd_delay="1s")
        assert peer.receive_ike_request()[18] == Exchange.INFORMATIONAL
