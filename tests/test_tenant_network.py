"""A tenant with headquarters, two branches and 500 VMs on three VTEPs, and its usage records."""

import contextlib
import signal
import time
from collections import Counter
from pathlib import Path

import pytest

from harness.capture import Capture, Datagram
from harness.cluster import ROUTER_MAC, scrape_metrics
from harness.office import probe_path
from harness.process import wait_until
from harness.routed_network import VM_ADDRESSES, VTEP_ADDRESSES, RoutedNetwork
from harness.tenant_traffic import PORT, VMS, TenantTraffic
from harness.timing import Timing

BRANCH_HOSTS = ["10.1.8.1", "10.1.9.1"]
DIRECTIONS = ("inbound", "outbound")
HEADERS_SIZE = 28
USAGE_LOSS_SECONDS = 3  # At a node's failure, by docs/api.md.

Usage = Counter[tuple[str, str]]  # Bytes by an office's host and direction.


def read_usage(network: RoutedNetwork) -> Usage:
    hosts = {office.tunnel: host for host, office in network.offices.items()}
    usage: Usage = Counter()
    for record in network.cluster.run_json("usage acme")["records"]:
        for direction in DIRECTIONS:
            usage[hosts[f"acme/{record['tunnel']}"], direction] += record[f"{direction}_bytes"]
    return usage


def count_forwarded_bytes(network: RoutedNetwork) -> int:
    return network.site.gateway.call_function(lambda: sum(
        int(value) for process in network.cluster.list_processes().values()
        if process["role"] == "node" for series, value in scrape_metrics(process).items()
        if series.startswith("ipsecgw_node_bytes_total")))


class InnerCapture:
    """The plaintext on each device's tunnel interface and on each VTEP."""

    def __init__(self, network: RoutedNetwork, resources: contextlib.ExitStack) -> None:
        self._hosts = list(network.offices)
        self._captures = [
            *((host, Capture(office.namespace, "ipsec0", includes_outgoing=True))
              for host, office in network.offices.items()),
            *((VMS, Capture(namespace, "vxlan0", includes_outgoing=False))
              for namespace in network.hypervisors)]
        for _, capture in self._captures:
            resources.callback(capture.close)
        self._datagrams: list[tuple[str, Datagram]] = []

    def sum_delivered_bytes(self, start_time: float = 0, end_time: float = float("inf")) -> Usage:
        usage: Usage = Counter()
        for location, datagram in self._read_datagrams():
            if datagram.source != location and start_time <= datagram.timestamp < end_time:
                for key in ((datagram.source, "inbound"), (location, "outbound")):
                    if key[0] in self._hosts:
                        usage[key] += HEADERS_SIZE + len(datagram.payload)
        return usage

    def sum_sent_bytes(self, host: str) -> int:
        return sum(HEADERS_SIZE + len(datagram.payload)
                   for location, datagram in self._read_datagrams()
                   if datagram.source == location == host)

    def list_hop_limits_at_offices(self) -> set[int]:
        return {datagram.frame[8] for location, datagram in self._read_datagrams()
                if location not in (VMS, datagram.source)}

    def _read_datagrams(self) -> list[tuple[str, Datagram]]:
        self._datagrams += [(location, datagram) for location, capture in self._captures
                            for datagram in capture.read_datagrams()
                            if datagram.destination_port == PORT]
        return self._datagrams


@pytest.mark.interop
def test_usage_matches_the_capture_through_moves_route_changes_and_a_failover(
        tmp_path: Path, resources: contextlib.ExitStack, data_path: str, timing: Timing) -> None:
    network = RoutedNetwork(tmp_path, resources, data_path, BRANCH_HOSTS, transit="on")
    network.site.stop_captures()
    network.headquarters.kill_device()  # Its configuration is older than the branches.
    network.headquarters.connect_device()
    cluster, offices = network.cluster, network.offices
    traffic = TenantTraffic(network, resources)
    transit_flows = [flow for flow in traffic.flows if VMS not in flow]
    for source, destination in transit_flows:
        wait_until(lambda: probe_path(offices[source].namespace, source,
                                      offices[destination].namespace, destination),
                   f"{source} reaches {destination}")
    wait_until(lambda: read_usage(network).total() == count_forwarded_bytes(network),
               "the records have the probes")
    initial_usage = read_usage(network)
    capture = InnerCapture(network, resources)

    def change_routes() -> None:
        for vtep in VTEP_ADDRESSES:
            cluster.run_json("network add-route acme/prod", prefix="10.0.0.0/8", vtep=vtep,
                             router_mac=ROUTER_MAC)  # The branches' longer prefixes still win.
        cluster.run_json("network remove-route acme/prod", prefix="10.0.0.0/8")

    def wait_for_rounds(count: int) -> None:
        last_round = traffic.round_count + count
        wait_until(lambda: traffic.has_every_flow_reached(last_round), "every flow passes", 120)

    def has_every_datagram_arrived() -> bool:
        traffic.receive_datagrams()
        return all(sorted(traffic.received_rounds[flow]) == list(range(traffic.round_count))
                   for flow in traffic.flows)

    with traffic.send_rounds():
        for office in offices.values():
            cluster.run_json(f"tunnel move {office.tunnel}")
            change_routes()
        branch = offices[BRANCH_HOSTS[0]]
        node = network.headquarters.show_tunnel()["node"]
        cluster.run_json(f"tunnel move {branch.tunnel}", to=node)
        wait_for_rounds(len(VM_ADDRESSES))
        cluster.run_json(f"tunnel move {branch.tunnel}")
    wait_until(has_every_datagram_arrived, "every datagram has arrived once")
    for flow in transit_flows:
        assert traffic.received_rounds[flow] == list(range(traffic.round_count)), flow
    assert capture.list_hop_limits_at_offices() == {63}
    expected_usage = initial_usage + capture.sum_delivered_bytes()
    wait_until(lambda: read_usage(network) == expected_usage, "the records equal the capture")

    failed_hosts = [host for host, office in offices.items()
                    if office.show_tunnel()["node"] == node]
    with traffic.send_rounds():
        wait_for_rounds(1200)  # Longer than USAGE_LOSS_SECONDS.
        kill_time = time.time()
        cluster.signal_process(node, signal.SIGKILL)
        loss_period = (kill_time - timing.get_timeout(USAGE_LOSS_SECONDS),
                       time.time() + timing.get_timeout(0))
        change_routes()
        wait_for_rounds(len(VM_ADDRESSES))
    traffic.receive_datagrams()
    assert not traffic.list_duplicates()

    min_usage = initial_usage + capture.sum_delivered_bytes() - Counter(
        {key: size for key, size in capture.sum_delivered_bytes(*loss_period).items()
         if key[0] in failed_hosts})
    wait_until(lambda: read_usage(network) >= min_usage, "the records have all other bytes")
    usage, delivered_usage = read_usage(network) - initial_usage, capture.sum_delivered_bytes()
    print(f"{failed_hosts=} {usage=} {delivered_usage=}")
    for host in offices:
        assert usage[host, "inbound"] <= capture.sum_sent_bytes(host)
        assert usage[host, "outbound"] <= delivered_usage[host, "outbound"]
