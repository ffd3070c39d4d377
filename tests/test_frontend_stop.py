"""A front end that is stopped in order leaves all of its traffic to its sibling."""

import contextlib
import os
import select
import signal
from pathlib import Path

import pytest

from harness.cluster import Cluster, scrape_metrics
from harness.process import TIMEOUT_SECONDS, wait_until
from harness.routed_site import RoutedSite

pytestmark = pytest.mark.interop


@pytest.mark.parametrize("uses_raw_esp", [False, True], ids=["udp", "raw"])
def test_stop_of_a_relay_loses_no_packet(tmp_path: Path, uses_raw_esp: bool) -> None:
    with contextlib.ExitStack() as resources:
        site = RoutedSite(tmp_path, resources, ip_version=4, raw_esp="on")
        site.connect_peer(uses_raw_esp)

        def are_both_healthy() -> bool:
            frontends = [process for process in site.cluster.list_processes().values()
                         if process["role"] == "frontend"]
            return all(scrape_metrics(process)['ipsecgw_frontend_health{check="most_nodes"}']
                       for process in frontends)

        for name in ("frontend-1", "frontend-2"):
            site.cluster.run_json("cluster up")
            wait_until(lambda: site.gateway.call_function(are_both_healthy), "both are healthy")
            site.wait_for_delivery(TIMEOUT_SECONDS)
            process_descriptor = os.pidfd_open(site.cluster.list_processes()[name]["pid"])
            resources.callback(os.close, process_descriptor)

            signal.pidfd_send_signal(process_descriptor, signal.SIGTERM)

            while not select.select([process_descriptor], [], [], 0)[0]:
                site.check_round_trip()
            site.check_round_trip()


def test_stop_waits_for_a_sibling_that_is_not_yet_healthy(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", controllers=1, nodes=1)
    new_cluster.signal_process("node-1", signal.SIGKILL)
    wait_until(lambda: [frontend["state"] for frontend in
                        new_cluster.run_json("frontend list")["frontends"]] == ["withdrawn"] * 2,
               "neither front end is healthy")

    new_cluster.signal_process("frontend-1", signal.SIGTERM)

    wait_until(lambda: len(new_cluster.run_json("cluster show")["frontends"]) == 1,
               "frontend-1 has exited")
    log_path = new_cluster.state_directory / "logs" / "frontend-1.log"
    assert "handing the traffic over" in log_path.read_text()
