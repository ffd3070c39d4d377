"""strongSwan, Libreswan and OpenIKED with Linux's own ESP, in QEMU guests behind a router.

    guest: office host -- eth0 === tapN -- office (the router) -- wan0 === gateway
"""

import contextlib
import re
import secrets
import signal
from pathlib import Path

import pytest

from harness.capture import RAW_ESP_PORT, Capture
from harness.certificate_office import SUBJECT
from harness.cluster import make_tunnel_options
from harness.guest import GUEST_TIMEOUT_SECONDS, Guest
from harness.host_traffic import PingTraffic
from harness.kernel_devices import (CertifiedLibreswan, KernelDevice, KernelStrongSwan, Libreswan,
                                    OpenIked)
from harness.namespace_site import DEVICE_ADDRESS, GATEWAY_ADDRESS, NamespaceSite
from harness.process import run_command, wait_until
from harness.timing import Timing
from harness.traffic_history import Exchange, TrafficHistory

pytestmark = pytest.mark.interop

MAX_DUMMY_SIZE = 72  # The header, an IV and one block of AES-CBC, and the ICV of HMAC-SHA-512.
PATH_MTU = 1300


class GuestOffice:
    """One tunnel, whose device is a guest that a cloud host pings 20 times a second."""

    def __init__(self, site: NamespaceSite, number: int, device_type: type[KernelDevice],
                 subnet: str = "", **tunnel_options: object) -> None:
        name = device_type.__name__.lower()
        self.tunnel_name = f"acme/{name}"
        self.traffic = PingTraffic(site, f"ping-{name}")
        self._site = site
        self._host, self._subnet = f"10.1.0.{number}0", subnet or f"198.18.{number}"
        self._tap = f"tap{number}"
        self._guest = Guest(site.office, self._tap, site.directory / f"{name}.log", site.resources)
        site.office.configure_interface(self._tap, f"{self._subnet}.1")
        self._capture = Capture(site.office, self._tap, includes_outgoing=True)
        site.resources.callback(self._capture.close)
        self._history = TrafficHistory({GATEWAY_ADDRESS})

        self._psk_path = site.directory / f"{name}.psk"
        self._psk_path.write_text(secrets.token_hex())
        site.cluster.run_json(f"tunnel create {self.tunnel_name}", **make_tunnel_options(
            remote_prefix=f"{self._host}/32", psk_file=self._psk_path, committed_rate="2mbit",
            **tunnel_options))
        self._device = device_type(self._guest, site.cluster, self.tunnel_name)

    def connect_tunnel(self) -> None:
        self._guest.wait_for_boot()
        self._guest.run_script(f"""
            ip link set lo up
            ip link set eth0 up
            ip address add {self._host}/32 dev lo
            ip address add {self._subnet}.2/24 dev eth0
            ip route add default via {self._subnet}.1""")
        self._device.connect_tunnel(self._psk_path.read_text())
        wait_until(lambda: self._show_tunnel("state") == "up", f"{self.tunnel_name} is up",
                   GUEST_TIMEOUT_SECONDS)
        self.traffic.start_ping(self._site.cloud, f"-i 0.05 -s 1000 {self._host}")
        self.traffic.wait_for_replies()

    def rekey_from_both_sides(self) -> None:
        """The gateway's short lifetimes apply from the device's rekeys on."""
        update_command = f"tunnel update {self.tunnel_name}"
        self._site.cluster.run_json(update_command, ike_lifetime="8s",
                                    child_lifetime=self._device.second_child_lifetime)
        self._device.start_rekey("child")
        wait_until(lambda: len(self._read_history().get_outbound_sa_start_times()) > 1,
                   f"{self.tunnel_name} has a second child SA", GUEST_TIMEOUT_SECONDS)
        self._site.cluster.run_json(update_command, child_lifetime="5s")
        self._device.start_rekey("ike")

    def reauthenticate_from_gateway(self) -> None:
        """Return once a handshake of the gateway has replaced the device's."""
        def has_gateway_handshake() -> bool:
            events = self._site.cluster.run_json(f"tunnel events {self.tunnel_name}")["events"]
            count = sum(event["count"] for event in events if event["kind"] == "ike_sa_established")
            return count > 1 and self._read_history().count_requests(Exchange.IKE_AUTH, True) > 0

        self._site.cluster.run_json(f"tunnel update {self.tunnel_name}", reauth_lifetime="10s",
                                    peer_address=f"{self._subnet}.2")
        wait_until(has_gateway_handshake, "the device has accepted the gateway's handshake",
                   GUEST_TIMEOUT_SECONDS)
        self.traffic.wait_for_replies()

    def wait_for_rekey(self, initiator: str, sa_kind: str) -> None:
        wait_until(lambda: (initiator, sa_kind) in self._read_history().list_completed_rekeys(),
                   f"the {initiator} has rekeyed the {sa_kind} SA of {self.tunnel_name}", 60)

    def get_node(self) -> str:
        return self._show_tunnel("node")

    def check_path_mtu_discovery(self) -> None:
        """The router's ICMP about ESP reaches the cloud host as ICMP about its own packet."""
        def run_ping(packet_size: int, timeout: float) -> str:
            command = f"ping -n -c 1 -W {timeout} -M do -s {packet_size - 28} {self._host}"
            return run_command(self._site.cloud.command_prefix + command.split(), False).stdout

        self._site.office.run_commands(f"ip link set {self._tap} mtu {PATH_MTU}")
        match = wait_until(lambda: re.search(r"mtu = (\d+)", run_ping(1400, 0.3)), "ICMP arrives")
        mtu = int(match[1])
        assert "bytes from" in run_ping(mtu, 30)
        frame_size = max(len(packet.frame) for packet in self._read_history().outbound_esp)
        assert PATH_MTU - 16 < frame_size - 14 <= PATH_MTU, f"{mtu=} is not the largest that fits"

    def check_promises(self, timing: Timing) -> None:
        history = self._read_history()
        for packets in (history.inbound_esp, history.outbound_esp):
            assert {packet.destination_port for packet in packets} == {RAW_ESP_PORT}
        assert history.count_requests(Exchange.IKE_AUTH, is_from_gateway=False) == 1
        assert self.traffic.get_duplicate_ping_count() == 0
        timing.check_outage(self.traffic.get_max_outage_seconds())
        state = self._guest.run_script("/bin/ip xfrm state; cat /proc/net/xfrm_stat")
        for pattern in [*self._device.expected_sa_patterns, r"XfrmInStateSeqError\s+0\n"]:
            assert re.search(pattern, state), f"{self.tunnel_name} lacks {pattern}:\n{state}"
        # Linux counts a dummy packet like a wrong ICV. A slow guest can idle long enough for one.
        dummy_count = sum(len(packet.payload) <= MAX_DUMMY_SIZE
                          for packet in self._read_history().outbound_esp)
        [error_count] = map(int, re.findall(r"XfrmInStateProtoError\s+(\d+)", state))
        print(f"{self.tunnel_name}: {dummy_count=} {error_count=}")
        assert error_count <= dummy_count

    def _show_tunnel(self, field_name: str) -> str:
        return str(self._site.cluster.run_json(f"tunnel show {self.tunnel_name}")[field_name])

    def _read_history(self) -> TrafficHistory:
        for datagram in self._capture.read_datagrams():
            self._history.add_datagram(datagram)
        return self._history


def test_each_peer_lasts_through_rekeys_moves_and_a_node_kill(tmp_path: Path, data_path: str,
                                                              timing: Timing) -> None:
    with contextlib.ExitStack() as resources:
        site = NamespaceSite(tmp_path, resources, data_path, raw_esp="on")
        site.office.run_commands("sysctl net.ipv4.ip_forward=1")
        site.gateway.run_commands(f"ip route add 198.18.0.0/16 via {DEVICE_ADDRESS}")
        offices = [GuestOffice(site, 1, KernelStrongSwan, peer_id="strongswan.example"),
                   GuestOffice(site, 2, Libreswan, peer_id="keyid:Branch #7"),
                   GuestOffice(site, 3, CertifiedLibreswan, peer_id=SUBJECT, esp_ciphers="aes128",
                               esp_hashes="sha256", authentication="certificate"),
                   GuestOffice(site, 4, OpenIked, peer_id="openiked.example",
                               esp_ciphers="aes256", esp_hashes="sha512")]
        for office in offices:
            office.connect_tunnel()
            office.rekey_from_both_sides()
        for office in offices:
            for initiator in ("device", "gateway"):
                for sa_kind in ("child", "ike"):
                    office.wait_for_rekey(initiator, sa_kind)

        with site.replay_latest_packets():
            for node in ("node-1", "node-2"):
                for office in offices:
                    site.cluster.run_json(f"tunnel move {office.tunnel_name}", to=node)
                    office.traffic.wait_for_replies()
        with site.replay_latest_packets():
            site.cluster.signal_process("node-2", signal.SIGKILL)
            for office in offices:
                wait_until(lambda: office.get_node() != "node-2", "the tunnel has failed over")
                office.traffic.wait_for_replies()

        site.read_history().check_safety()
        site.check_data_path()
        for office in offices:
            office.check_path_mtu_discovery()
            office.check_promises(timing)


@pytest.mark.one_data_path
@pytest.mark.parametrize("device_type", [Libreswan, OpenIked])
def test_peer_without_rfc_9370_answers_an_offer_with_ml_kem(
        tmp_path: Path, data_path: str, device_type: type[KernelDevice]) -> None:
    with contextlib.ExitStack() as resources:
        site = NamespaceSite(tmp_path, resources, data_path, raw_esp="on")
        site.office.run_commands("sysctl net.ipv4.ip_forward=1")
        site.gateway.run_commands(f"ip route add 203.0.113.0/24 via {DEVICE_ADDRESS}")
        options = {"esp_ciphers": "aes256"} if device_type is OpenIked else {}
        office = GuestOffice(site, 1, device_type, "203.0.113", peer_id="office.example", **options)
        office.connect_tunnel()

        office.reauthenticate_from_gateway()
