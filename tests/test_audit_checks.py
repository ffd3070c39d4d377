"""The checks of `make audit` accept a correct record, and find each kind of violation."""

import socket
import struct
from pathlib import Path

import pytest

from audit.__main__ import report_findings
from audit.api_clients import LIMITED_TENANT_PATH
from audit.check_access import check_access
from audit.check_api import check_api
from audit.check_routes import check_routes
from audit.check_safety import Packet, check_safety, decrement_ttl
from audit.check_service import check_service
from audit.esp import EspCipher
from audit.external_faults import read_episodes
from audit.record import (CHANGING_HOST, ECHO, INBOUND, LABEL, OUTBOUND, TRANSIT, Call,
                          CapturedDatagram, Episode, Findings, Grant, Move, Record, RouteChange,
                          RouterRecord, SaRecord, TokenUse, TunnelRecord)
from audit.traffic import ICMP_ECHO_REPLY, ICMP_ECHO_REQUEST, build_echo_packet, build_packet
from harness.cluster import CLOUD_HOST, CLOUD_PREFIX
from harness.ike_initiator import ChildSa, PayloadType
from harness.traffic_history import NON_ESP_MARKER, Exchange

SA = ChildSa(1, b"o" * 36, 2, b"i" * 36)
VNI, PEER_PORT = 100, 5000
TRANSIT_PACKET = build_packet("10.1.0.1", "10.1.1.1", LABEL.pack(0, TRANSIT, 1))
ECHO_REQUEST = build_echo_packet("10.0.0.2", "10.0.0.1", ICMP_ECHO_REQUEST, LABEL.pack(0, ECHO, 1))
ECHO_REPLY = build_echo_packet("10.0.0.1", "10.0.0.2", ICMP_ECHO_REPLY, LABEL.pack(0, ECHO, 1))


@pytest.fixture
def record() -> Record:
    return Record([TunnelRecord("acme/office", VNI, PEER_PORT, False, 10, [SaRecord(SA, 0)])])


def make_packet(direction: int, index: int) -> bytes:
    return build_packet("10.1.0.1", "10.2.0.1", LABEL.pack(0, direction, index))


def make_vxlan(packet: bytes, is_from_gateway: bool, vni: int = VNI) -> CapturedDatagram:
    return CapturedDatagram(1, is_from_gateway, 4789, vni.to_bytes(7, "big") + bytes(15) + packet)


def add_outbound_packet(record: Record, index: int, number: int, iv: int, port: int) -> None:
    packet = make_packet(OUTBOUND, index)
    esp_packet = EspCipher(SA.inbound_spi, SA.inbound_key, False).encrypt_packet(
        decrement_ttl(packet), number, iv)
    record.vxlan_datagrams.append(make_vxlan(packet, is_from_gateway=False))
    record.wan_datagrams.append(CapturedDatagram(1, True, port, esp_packet))


@pytest.mark.parametrize("index, number, iv, port, expected_violations", [
    (2, 2, 2, PEER_PORT, []), (2, 1, 2, PEER_PORT, ["P1"]), (2, 2, 1, PEER_PORT, ["P1"]),
    (1, 2, 2, PEER_PORT, ["P2"]), (2, 2, 2, PEER_PORT + 1, ["P6"])])
def test_second_outbound_packet(record: Record, index: int, number: int, iv: int, port: int,
                                expected_violations: list[str]) -> None:
    add_outbound_packet(record, 1, 1, 1, PEER_PORT)
    add_outbound_packet(record, index, number, iv, port)
    check_safety(record, findings := Findings())
    assert list(findings.violations) == expected_violations


def test_packet_behind_window_of_peer_is_lost(record: Record) -> None:
    for number in (40, 9, 8):
        add_outbound_packet(record, number, number, number, PEER_PORT)
    assert [packet.arrival_time for packet in check_safety(record, Findings())] == [1, 1, None]


@pytest.mark.parametrize("vnis, suffix, expected_violations", [
    ([VNI], b"", []), ([VNI, VNI], b"", ["P2"]), ([VNI + 1], b"", ["P6"]), ([VNI], b"x", ["P6"])])
def test_deliveries_of_replayed_packet(record: Record, vnis: list[int], suffix: bytes,
                                       expected_violations: list[str]) -> None:
    packet = make_packet(INBOUND, 1)
    esp_packet = EspCipher(SA.outbound_spi, SA.outbound_key, False).encrypt_packet(packet, 1, 1)
    record.wan_datagrams = [CapturedDatagram(1, False, 4500, esp_packet)] * 2
    record.vxlan_datagrams = [make_vxlan(decrement_ttl(packet) + suffix, True, vni) for vni in vnis]
    check_safety(record, findings := Findings())
    assert list(findings.violations) == expected_violations
    assert findings.figures["replayed_packet_count"] == 1


@pytest.mark.parametrize("sent, received, tunnel_indices, expected_violations", [
    (TRANSIT_PACKET, decrement_ttl(TRANSIT_PACKET), [1], []),
    (TRANSIT_PACKET, decrement_ttl(TRANSIT_PACKET), [1, 1], ["P2"]),
    (TRANSIT_PACKET, decrement_ttl(TRANSIT_PACKET), [0], ["P6"]),
    (TRANSIT_PACKET, TRANSIT_PACKET, [1], ["P6"]),
    (ECHO_REQUEST, ECHO_REPLY, [0], []), (ECHO_REQUEST, ECHO_REPLY, [0, 0], ["P2"]),
    (ECHO_REQUEST, ECHO_REPLY, [1], ["P6"]), (ECHO_REQUEST, ECHO_REQUEST, [0], ["P6"])])
def test_packet_that_returns_to_a_device(record: Record, sent: bytes, received: bytes,
                                         tunnel_indices: list[int],
                                         expected_violations: list[str]) -> None:
    record.tunnels.append(TunnelRecord("acme/b", VNI, PEER_PORT + 1, False, 10, [SaRecord(SA, 0)]))
    record.tunnels[0].transit_index = 1
    esp_packet = EspCipher(SA.outbound_spi, SA.outbound_key, False).encrypt_packet(sent, 1, 1)
    record.wan_datagrams.append(CapturedDatagram(0, False, 4500, esp_packet))
    cipher = EspCipher(SA.inbound_spi, SA.inbound_key, False)
    for number, index in enumerate(tunnel_indices, 1):
        record.wan_datagrams.append(CapturedDatagram(
            1, True, PEER_PORT + index, cipher.encrypt_packet(received, number, number)))
    check_safety(record, findings := Findings())
    assert list(findings.violations) == expected_violations


@pytest.mark.parametrize("exchange, first_payloads, ivs, violation_count", [
    (Exchange.IKE_AUTH, (PayloadType.NOTIFY, PayloadType.NOTIFY), (1, 2), 0),
    (Exchange.IKE_AUTH, (PayloadType.IDR, PayloadType.NOTIFY), (1, 2), 1),
    (Exchange.IKE_AUTH, (PayloadType.IDR, PayloadType.NOTIFY), (1, 1), 2),
    (Exchange.IKE_AUTH, (PayloadType.IDR, PayloadType.IDR), (1, 2), 1),
    (Exchange.CREATE_CHILD_SA, (PayloadType.NOTIFY, PayloadType.NOTIFY), (1, 2), 1),
])
def test_two_responses_with_one_message_id(record: Record, exchange: int,
                                           first_payloads: tuple[int, int], ivs: tuple[int, int],
                                           violation_count: int) -> None:
    header = NON_ESP_MARKER + bytes(16) + bytes([PayloadType.SK, 0x20, exchange, 0x20]) + bytes(8)
    record.wan_datagrams = [
        CapturedDatagram(1, True, PEER_PORT, header + bytes([payload, 0, 0, 0]) + iv.to_bytes(8))
        for payload, iv in zip(first_payloads, ivs)]
    check_safety(record, findings := Findings())
    assert len(findings.violations.get("P1", [])) == violation_count


@pytest.mark.parametrize("time, iv, expected_violations", [
    (5, 2, []), (5, 1, ["P1"]), (10, 2, ["P1"])])
def test_rollback_excuses_a_message_id_but_no_iv(record: Record, time: float, iv: int,
                                                 expected_violations: list[str]) -> None:
    record.episodes = [Episode("rollback", False, 2, 9, 9, is_rollback=True)]
    header = bytes(20) + bytes([PayloadType.SK, 0x20, Exchange.CREATE_CHILD_SA]) + bytes(13)
    record.wan_datagrams = [CapturedDatagram(1, True, PEER_PORT, header + (1).to_bytes(8) + b"a"),
                            CapturedDatagram(time, True, PEER_PORT, header + iv.to_bytes(8) + b"b")]
    check_safety(record, findings := Findings())
    assert list(findings.violations) == expected_violations


def test_reused_ike_iv(record: Record) -> None:
    record.wan_datagrams = [CapturedDatagram(1, True, PEER_PORT, bytes(44) + ciphertext)
                            for ciphertext in (b"a", b"a", b"b")]
    check_safety(record, findings := Findings())
    assert len(findings.violations["P1"]) == 1


@pytest.mark.parametrize("events, gap_seconds, is_lost, expected_violations", [
    ([], 0.0095, True, []),
    ([], 0.0105, True, ["P5"]),
    ([Episode("kill", True, 5, 8.6, 9)], 2.9, True, []),
    ([Episode("kill", True, 5, 8.6, 9)], 3.1, True, ["P3"]),
    ([Episode("pause", True, 5, 8.6, 9)], 3.1, False, ["P3"]),
    ([Episode("kill all", False, 5, 6, 9)], 4, True, []),
    ([Episode("kill all", False, 5, 6, 9)], 4.1, True, ["P5"]),
    ([Move(0, 5, 5)], 0.0025, True, ["P4"]),
    ([Move(0, 5, 5)], 0.6, False, ["P4"])])
def test_gap_in_traffic(record: Record, events: list[Episode | Move], gap_seconds: float,
                        is_lost: bool, expected_violations: list[str]) -> None:
    record.episodes = [event for event in events if isinstance(event, Episode)]
    record.moves = [event for event in events if isinstance(event, Move)]
    packets = [Packet(0, INBOUND, b"x", index / 1000, index / 1000) for index in range(1, 20_000)]
    for packet in packets:
        if 5 <= packet.send_time < 5 + gap_seconds:
            packet.arrival_time = None if is_lost else 5 + gap_seconds
    check_service(record, packets, findings := Findings())
    assert list(findings.violations) == expected_violations


@pytest.mark.parametrize("next_send_time, direction, expected_resumption", [
    (7.9, INBOUND, 2.9), (6, OUTBOUND, 7)])
def test_packet_that_a_paused_process_held(record: Record, next_send_time: float, direction: int,
                                           expected_resumption: float) -> None:
    record.episodes = [Episode("pause", True, 5, 12, 15)]
    packets = [Packet(0, INBOUND, b"x", 5.1, 12),
               Packet(0, direction, b"x", next_send_time, next_send_time)]
    check_service(record, packets, findings := Findings())
    assert list(findings.violations) == ["P3"]
    assert findings.figures["resumption_seconds (pause)"] == expected_resumption


def test_fault_file_is_sorted(tmp_path: Path) -> None:
    (path := tmp_path / "faults").write_text("\ufeff20 21 severe all\r\n\r\n1 8.5 Single a b \r\n")
    assert read_episodes(path) == [Episode("a b", True, 1, 8.5, 11.5),
                                   Episode("all", False, 20, 21, 24)]


@pytest.mark.parametrize("text, expected_error", [
    ("1 9 single", "line 1: expected START"), ("1 9 double a", "KIND is 'double'"),
    ("\n1 4 single a", "line 2: REPAIR"), ("1 9 single a\n11 12 severe b", "'b' starts less")])
def test_invalid_fault_file(tmp_path: Path, text: str, expected_error: str) -> None:
    (path := tmp_path / "faults").write_text(text)
    with pytest.raises(ValueError, match=expected_error):
        read_episodes(path)


@pytest.mark.parametrize("rekey_time, expected_violations", [(9, []), (2, ["P3"])])
def test_rekey_by_gateway(record: Record, rekey_time: int, expected_violations: list[str]) -> None:
    record.tunnels[0].sas.append(SaRecord(SA, rekey_time, is_from_gateway=True))
    check_service(record, [], findings := Findings())
    assert list(findings.violations) == expected_violations


# Each call is a method, a value, a status, a start time and an end time.
@pytest.mark.parametrize("history, is_valid", [
    ([("POST", 1, 201, 1, 4), ("GET", None, 404, 2, 3), ("GET", 1, 200, 2, 3)], True),
    ([("PATCH", 1, 200, 1, 4), ("PATCH", 2, 200, 2, 3), ("GET", 1, 200, 5, 6)], True),
    ([("POST", 1, 201, 1, 2), ("DELETE", None, 204, 3, 4), ("GET", None, 404, 5, 6)], True),
    ([("POST", 1, 201, 1, 2), ("DELETE", None, 204, 3, 4), ("GET", 1, 200, 5, 6)], False),
    ([("POST", 1, 201, 1, 2), ("GET", None, 404, 3, 4)], False),
    ([("POST", 1, 409, 1, 2), ("GET", 1, 200, 3, 4)], False),
    ([("POST", 1, 201, 1, 2), ("POST", 2, 201, 1, 2)], False),
    ([("PATCH", 1, 200, 1, 9), ("GET", 1, 200, 2, 3), ("PATCH", 2, 200, 4, 5),
      ("GET", 1, 200, 6, 7)], False)])
def test_api_history(history: list[tuple[str, int | None, int, int, int]], is_valid: bool) -> None:
    check_api([Call(call[0], "/v1/tenants/acme", *call[1:]) for call in history],
              findings := Findings())
    assert list(findings.violations) == ([] if is_valid else ["API"])


@pytest.mark.parametrize("last_use_time, expected_status", [(11.9, 0), (12.1, 3)])
def test_untimed_audit_finds_lasting_access(last_use_time: float, expected_status: int) -> None:
    grant = Grant("a", TunnelRecord("a", VNI, 1, False, 10, [SaRecord(SA, 1)]), 5, 6)
    check_access(Record(grants=[grant]), [Packet(0, INBOUND, b"x", last_use_time, carrier_index=0)],
                 findings := Findings(has_time_limits=False))
    assert report_findings(findings) == expected_status


@pytest.mark.parametrize("send_time, expected_status", [(8.5, 0), (10, 1)])
def test_untimed_audit_finds_loss_outside_faults(record: Record, send_time: float,
                                                 expected_status: int) -> None:
    record.episodes = [Episode("kill", True, 5, 8.6, 9)]
    check_service(record, [Packet(0, INBOUND, b"x", send_time)],
                  findings := Findings(has_time_limits=False))
    assert report_findings(findings) == expected_status


def test_exceeded_quota() -> None:
    check_api([Call("POST", f"{LIMITED_TENANT_PATH}/tunnels/{index}", index, 201, 1, 2)
               for index in range(3)], findings := Findings())
    assert list(findings.violations) == ["P5"]


@pytest.mark.parametrize("vni, shared_prefix, ports, expected_violations", [
    (VNI, "10.1.0.0/24", [1], []), (VNI, "10.1.0.0/24", [1, PEER_PORT], ["P2"]),
    (VNI + 1, "10.1.0.0/24", [1], ["P6"]), (VNI, "", [1], ["P6"])])
def test_packet_on_redundant_tunnel(record: Record, vni: int, shared_prefix: str, ports: list[int],
                                    expected_violations: list[str]) -> None:
    record.tunnels.append(TunnelRecord("acme/backup", vni, 1, False, 10, [SaRecord(SA, 0)]))
    for tunnel in record.tunnels:
        tunnel.shared_prefix = shared_prefix
    for number, port in enumerate(ports, start=1):
        add_outbound_packet(record, 1, number, number, port)
    check_safety(record, findings := Findings())
    assert list(findings.violations) == expected_violations


@pytest.mark.parametrize("vni, pool, expected_violations", [
    (VNI, "10.9.0.0/29", []), (VNI + 1, "10.9.0.0/29", ["P6"]), (VNI, "10.9.0.8/29", ["P6"])])
def test_packet_to_device_that_lost_its_ike_auth_response(record: Record, vni: int, pool: str,
                                                          expected_violations: list[str]) -> None:
    record.tunnels[0].shared_prefix = "10.9.0.1"
    record.timed_out_handshakes = [TunnelRecord("b", vni, 1, False, 9, [SaRecord(SA, 0)], [], pool)]
    add_outbound_packet(record, 1, 1, 1, port=1)
    check_safety(record, findings := Findings())
    assert list(findings.violations) == expected_violations


# The first session is revoked from time 5 to 6.
@pytest.mark.parametrize("last_use_time, next_lease_time, episodes, expected_violations", [
    (6.9, 7, [], []), (7.1, 8, [], ["revocation"]), (2, 4, [], ["lease"]),
    (6.9, 6.5, [], ["lease"]), (9.9, 11, [Episode("kill", True, 6.5, 8, 9)], []),
    (10.1, 11, [Episode("kill", True, 6.5, 8, 9)], ["revocation"]),
    (8, 11, [Episode("kill", True, 7.5, 8, 9)], ["revocation"])])
def test_revoked_session(last_use_time: float, next_lease_time: float, episodes: list[Episode],
                         expected_violations: list[str]) -> None:
    first, second = (TunnelRecord("a", VNI, 1, False, 10, [SaRecord(SA, time)], [], "10.9.0.1")
                     for time in (1, next_lease_time))
    record = Record(episodes=episodes, grants=[Grant("a", first, 5, 6), Grant("a", second)])
    check_access(record, [Packet(0, INBOUND, b"x", last_use_time, carrier_index=0)],
                 findings := Findings())
    assert list(findings.violations) == expected_violations


@pytest.mark.parametrize("is_revoked, method, path, tenant, expected_violations", [
    (False, "GET", "/v1/tunnels", "acme", []),
    (False, "GET", "/v1/tunnels", "globex", ["P6"]),
    (False, "GET", "/v1/tenants/globex", "acme", ["P6"]),
    (True, "GET", "/v1/tunnels", "acme", ["revocation"]),
    (True, "PATCH", "/v1/tenants/acme", "acme", ["revocation"])])
def test_accepted_token(is_revoked: bool, method: str, path: str, tenant: str,
                        expected_violations: list[str]) -> None:
    use = TokenUse("acme", is_revoked, method, path, 200, {tenant}, 0)
    check_access(Record(token_uses=[use]), [], findings := Findings())
    assert list(findings.violations) == expected_violations


@pytest.mark.parametrize("retransmission, is_router, expected_violations", [
    (b"bcd", True, []), (b"bxd", True, ["BGP"]), (b"bcd", False, ["P6"])])
def test_retransmitted_bgp_segment(record: Record, retransmission: bytes, is_router: bool,
                                   expected_violations: list[str]) -> None:
    record.routers = [RouterRecord(0)] if is_router else []
    for number, payload in enumerate((b"abc", retransmission), start=1):
        packet = struct.pack("!9xB14xI4xB7x", socket.IPPROTO_TCP, number, 5 << 4) + payload
        esp_packet = EspCipher(SA.inbound_spi, SA.inbound_key, False).encrypt_packet(
            packet, number, number)
        record.wan_datagrams.append(CapturedDatagram(1, True, PEER_PORT, esp_packet))
    check_safety(record, findings := Findings())
    assert list(findings.violations) == expected_violations


@pytest.mark.parametrize("router, expected_violations", [
    (RouterRecord(0, [], [(5, "reset")], {CLOUD_PREFIX}), []),
    (RouterRecord(0, [], [(15, "reset")], {CLOUD_PREFIX}), ["P3"]),
    (RouterRecord(0, [], [], {CLOUD_PREFIX, "10.1.0.0/24"}), ["BGP"]),
    (RouterRecord(0, [], [], {CLOUD_PREFIX}, {CLOUD_PREFIX}), ["BGP"])])
def test_bgp_session(record: Record, router: RouterRecord, expected_violations: list[str]) -> None:
    record.episodes = [Episode("kill all", False, 4, 6, 9), Episode("kill", True, 14, 18, 19)]
    record.routers = [router]
    check_routes(record, [], findings := Findings())
    assert list(findings.violations) == expected_violations


# The change is sent at time 5 and acknowledged at 7. Packets follow the old route at wrong_time.
@pytest.mark.parametrize("is_announced, wrong_time, episodes, is_valid", [
    (True, 5.9, [], True), (True, 6.1, [], False), (False, 5.9, [], True), (False, 6.1, [], False),
    (False, 7.9, [Episode("kill", True, 3, 6.6, 6.9)], True),
    (False, 8.1, [Episode("kill", True, 3, 6.6, 6.9)], False),
    (False, 6.1, [Episode("outage", True, 1, 4.6, 19, repair_delay=10)], False),
    (False, 9.9, [Episode("kill", True, 4, 7.6, 9)], True),
    (True, 11, [Episode("kill", True, 10, 13.6, 14)], True),
    (False, 11, [Episode("kill", True, 10, 13.6, 14)], False)])
def test_route_change(record: Record, is_announced: bool, wrong_time: float,
                      episodes: list[Episode], is_valid: bool) -> None:
    record.episodes = episodes
    changes = [RouteChange(is_announced, 5, 7), RouteChange(not is_announced, 20)]
    record.routers = [RouterRecord(0, changes, [], {CLOUD_PREFIX})]
    packet = Packet(0, INBOUND, build_packet(CHANGING_HOST, CLOUD_HOST, b""), wrong_time,
                    carrier_index=None if is_announced else 0)
    check_routes(record, [packet], findings := Findings())
    assert list(findings.violations) == ([] if is_valid else ["route change"])
