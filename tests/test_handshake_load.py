"""Many handshakes at once harm neither each other nor an established strongSwan tunnel."""

import contextlib
import ipaddress
import resource
import selectors
import socket
import sys
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import sa_init_flood
from harness.api import CheckedConnection
from harness.cluster import CLOUD_PREFIX, scrape_metrics
from harness.ike_initiator import IkeInitiator, InitiatorConfig
from harness.namespace import NetworkNamespace
from harness.namespace_site import GATEWAY_ADDRESS
from harness.office import Office, OfficeSite
from harness.process import run_in_background, wait_until
from harness.timing import Timing
from harness.traffic_history import NAT_T_PORT, NON_ESP_MARKER

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]

PEER_COUNT, NAT_PEER_COUNT = 2000, 50
PSK = "the key of every peer"
# Those of strongSwan, in seconds.
RETRANSMISSION_TIMES = [4, 11, 24, 47]


class SteppedPeer:
    """An IkeInitiator that never blocks, so that one thread can run thousands."""

    def __init__(self, udp_socket: socket.socket, config: InitiatorConfig) -> None:
        self._socket = udp_socket
        self._received_messages: set[bytes] = set()
        initiator = IkeInitiator(config, lambda _: pytest.fail("unexpected blocking exchange"))
        self._handshake = initiator.iterate_handshake()
        self.request = next(self._handshake)

    def send_request(self) -> None:
        self._socket.sendto(NON_ESP_MARKER + self.request, (GATEWAY_ADDRESS, NAT_T_PORT))

    def handle_datagram(self) -> bool:
        """Return whether the datagram completes the handshake."""
        message = self._socket.recv(2000).removeprefix(NON_ESP_MARKER)
        if message[:8] != self.request[:8] or message in self._received_messages:
            return False
        self._received_messages.add(message)
        try:
            self.request = self._handshake.send(message)
        except StopIteration:
            return True
        self.send_request()
        return False


class PeerFleet:
    """PEER_COUNT tunnels. The first NAT_PEER_COUNT of their peers have the same address."""

    def __init__(self, site: OfficeSite) -> None:
        self.namespace = site.resources.enter_context(contextlib.closing(NetworkNamespace()))
        site.gateway.add_link("wan1", "203.0.113.1", self.namespace, "203.0.113.2")
        site.gateway.run_commands("ip route add 100.64.0.0/16 via 203.0.113.2")
        self.namespace.run_commands("ip route add local 100.64.0.0/16 dev lo",
                                    f"ip route add {GATEWAY_ADDRESS} via 203.0.113.1")
        self.sa_init_request = b""
        self._configs = site.gateway.call_function(lambda: self._create_tunnels(site))

    def connect_peers(self, indexes: Sequence[int]) -> None:
        """Send the first request of each peer at once, and return when all have a child SA."""
        with contextlib.ExitStack() as resources, selectors.DefaultSelector() as selector:
            for index in indexes:
                udp_socket = resources.enter_context(self.namespace.open_udp_socket())
                address = ipaddress.ip_address("100.64.0.1") + max(index, NAT_PEER_COUNT - 1)
                udp_socket.bind((str(address), 0))
                peer = SteppedPeer(udp_socket, self._configs[index])
                selector.register(udp_socket, selectors.EVENT_READ, peer)
            self.sa_init_request = peer.request
            start_time = time.monotonic()
            for retransmission_time in RETRANSMISSION_TIMES:
                for key in selector.get_map().values():
                    key.data.send_request()
                while selector.get_map() and time.monotonic() < start_time + retransmission_time:
                    for key, _ in selector.select(timeout=0.1):
                        if key.data.handle_datagram():
                            selector.unregister(key.fileobj)
            assert len(selector.get_map()) == 0, "some peers have no response"
            print(f"peer_count={len(indexes)} seconds={time.monotonic() - start_time:.2f}")

    @staticmethod
    def _create_tunnels(site: OfficeSite) -> list[InitiatorConfig]:
        tunnels = [{"tenant": "acme", "name": f"peer-{index}", "network": "prod", "psk": PSK,
                    "peer_id": f"peer-{index}.example", "committed_rate": "10kbit",
                    "remote_prefixes": [str(ipaddress.ip_address("10.8.0.0") + index)]}
                   for index in range(PEER_COUNT)]
        with contextlib.closing(CheckedConnection(site.cluster)) as api:
            for start in range(0, PEER_COUNT, 1000):
                api.call_api("POST", "/v1/apply", {"tunnels": tunnels[start:start + 1000]})
            items = api.list_items("/v1/tunnels?search=peer-&limit=1000")
        return [InitiatorConfig(item["peer_id"], item["gateway_id"], PSK,
                                item["remote_prefixes"][0], CLOUD_PREFIX) for item in items]


@pytest.fixture(scope="module")
def fleet(office_site: OfficeSite) -> Iterator[PeerFleet]:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))  # A socket for each peer.
    yield PeerFleet(office_site)
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def sum_metric(site: OfficeSite, series: str) -> float:
    processes = [process for process in site.cluster.list_processes().values()
                 if process["role"] in ("controller", "frontend")]
    return site.gateway.call_function(
        lambda: sum(scrape_metrics(process).get(series, 0) for process in processes))


def test_field_case_17_two_thousand_peers_reconnect_at_once(fleet: PeerFleet,
                                                            office: Office) -> None:
    office.connect_device()

    for _ in office.iterate_placements():
        with office.expect_no_loss(), ThreadPoolExecutor(1) as executor:
            connection = executor.submit(fleet.connect_peers, range(PEER_COUNT))
            while not connection.done():
                assert office.show_tunnel()["state"] == "up"
            connection.result()


def test_sa_init_flood_affects_neither_a_tunnel_nor_new_peers(fleet: PeerFleet, office: Office,
                                                              timing: Timing) -> None:
    office.connect_device()
    fleet.connect_peers([0])
    command = [*fleet.namespace.command_prefix, sys.executable,
               sa_init_flood.__file__, GATEWAY_ADDRESS, "100.64.128.0/18",
               fleet.sa_init_request.hex()]
    expected_series = ['ipsecgw_ike_refused_messages_total{reason="source_limit"}']
    if timing.has_limits:  # Only a flood near its full rate exceeds a front end's limit.
        expected_series.append('ipsecgw_dropped_packets_total{reason="ike_overload"}')

    with run_in_background(command, office.directory / "flood.log") as flood:
        with office.expect_no_loss():
            for series in expected_series:
                wait_until(lambda: sum_metric(office.site, series), f"{series} is positive")
            fleet.connect_peers(range(2 * NAT_PEER_COUNT))
            office.replace_sa("INSTALLED", "--child-id")
        office.kill_device()
        office.connect_device()
        assert flood.poll() is None

    assert "N(COOKIE)" in office.read_device_log()
