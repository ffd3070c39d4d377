"""A front end that is stopped in order leaves all of its traffic to its sibling."""

import contextlib
import os
import select
import signal
import time
from pathlib import Path

import pytest

from harness.cluster import IPSECGW, Cluster, scrape_metrics
from harness.loopback_site import LoopbackSite
from harness.process import TIMEOUT_SECONDS, run_in_background, wait_until
from harness.routed_site import RoutedSite
from harness.store import kill_processes, read_log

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


def test_stop_keeps_forwarding_until_a_sibling_has_started(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", controllers=1, nodes=1, failure_timeout="1s")
    with contextlib.ExitStack() as resources:
        site = resources.enter_context(LoopbackSite(new_cluster))
        kill_processes(new_cluster, "frontend-2")
        wait_until(lambda: "evicting front end frontend-2" in read_log(new_cluster, "controller-1"),
                   "frontend-2 is evicted")
        # The sibling cannot finish its start without a controller.
        new_cluster.signal_process("controller-1", signal.SIGSTOP)
        config_path = new_cluster.state_directory / "config" / "frontend-2.yaml"
        log_path = config_path.with_suffix(".log")
        resources.enter_context(
            run_in_background([IPSECGW, "serve", "frontend", "--config", config_path], log_path))
        wait_until(lambda: "started as incarnation" in log_path.read_text(), "the sibling runs")

        new_cluster.signal_process("frontend-1", signal.SIGTERM)

        end_time = time.monotonic() + 3  # A handover lasts twice the failure_timeout.
        while time.monotonic() < end_time:
            site.check_round_trip()
        new_cluster.signal_process("controller-1", signal.SIGCONT)
        wait_until(lambda: "frontend-1" not in new_cluster.list_processes(), "frontend-1 exits")
        assert "accepting IKE" in log_path.read_text()


@pytest.mark.xfail(reason="a sibling announces its start only once its program has loaded",
                   strict=False)
def test_stop_waits_for_a_sibling_that_is_still_loading(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", controllers=1, nodes=1)
    kill_processes(new_cluster, "frontend-2")
    config_path = new_cluster.state_directory / "config" / "frontend-2.yaml"
    log_path = config_path.with_suffix(".log")
    command = ["sh", "-c", 'sleep 3; exec "$@"', "sh", IPSECGW, "serve", "frontend", "--config",
               config_path]
    with run_in_background(command, log_path):
        new_cluster.signal_process("frontend-1", signal.SIGTERM)
        wait_until(lambda: "frontend-1" not in new_cluster.list_processes(), "frontend-1 exits")

        assert "accepting IKE" in log_path.read_text()
