"""Both controllers that hold a handshake may refuse it, and the audit accepts that."""

import signal
import socket

import pytest

from audit.check_safety import check_safety
from audit.record import CapturedDatagram, Findings, Record
from harness.cluster import (CLOUD_PREFIX, OFFICE_PREFIX, PEER_ID, Cluster, make_network_options,
                             make_tunnel_options, scrape_metrics)
from harness.ike_initiator import IkeInitiator, InitiatorConfig
from harness.process import wait_until
from harness.scapy_endpoints import MAX_DATAGRAM_SIZE, open_loopback_socket
from harness.traffic_history import NON_ESP_MARKER

IV_RANGE = slice(32, 40)


def exchange_message(udp_socket: socket.socket, request: bytes) -> bytes:
    """Retransmit request until a response with its exchange type and IKE keys arrives."""
    def poll_response() -> bytes:
        udp_socket.send(NON_ESP_MARKER + request)
        try:
            response = udp_socket.recv(MAX_DATAGRAM_SIZE).removeprefix(NON_ESP_MARKER)
        except TimeoutError:
            return b""
        return response if response[16:19] == request[16:19] else b""

    udp_socket.settimeout(1)
    return wait_until(poll_response, "the gateway answers")


def test_backup_repeats_a_refusal_with_another_iv(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up")
    new_cluster.run_json("tenant create acme")
    new_cluster.run_json("network create acme/prod", **make_network_options())
    tunnel = new_cluster.run_json("tunnel create acme/office", **make_tunnel_options())
    config = InitiatorConfig(PEER_ID, tunnel["gateway_id"], "a wrong key", OFFICE_PREFIX,
                             CLOUD_PREFIX)
    controllers = {name: process for name, process in new_cluster.list_processes().items()
                   if process["role"] == "controller"}

    def list_controllers_with(metric: str) -> list[str]:
        return [name for name, process in controllers.items() if scrape_metrics(process)[metric]]

    wait_until(lambda: list_controllers_with("ipsecgw_controller_shards") == list(controllers),
               "every controller has shards")
    requests: list[bytes] = []
    responses: list[bytes] = []
    with open_loopback_socket() as udp_socket:
        def send_request(request: bytes) -> bytes:
            requests.append(request)
            responses.append(exchange_message(udp_socket, request))
            return responses[-1]

        udp_socket.connect((tunnel["gateway_address"], tunnel["nat_t_port"]))
        with pytest.raises(PermissionError):
            IkeInitiator(config, send_request).establish_child_sa()
        first_refusal = responses[-1]
        [origin] = list_controllers_with("ipsecgw_ike_half_open_sas")
        new_cluster.signal_process(origin, signal.SIGKILL)
        wait_until(lambda: send_request(requests[-1]) != first_refusal, "the backup answers")

    assert responses[-1][IV_RANGE] != first_refusal[IV_RANGE]
    record = Record([])
    record.wan_datagrams = [CapturedDatagram(1, True, 0, NON_ESP_MARKER + response)
                            for response in (first_refusal, responses[-1])]
    check_safety(record, findings := Findings())
    assert not findings.violations
