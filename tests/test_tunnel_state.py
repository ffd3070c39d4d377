"""A tunnel's `state` when no member is left to report the death of its node."""

import os
import signal

import pytest

from harness.cluster import Cluster
from harness.loopback_site import LoopbackSite
from harness.process import wait_until


@pytest.mark.failure_detection
def test_tunnel_is_not_up_after_every_front_end_and_node_died(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", controllers=1)
    with LoopbackSite(new_cluster) as site:
        def get_state(command: str) -> object:
            return new_cluster.run_json(f"tunnel {command} {site.tunnel_name}")["state"]

        site.check_round_trip()
        assert get_state("show") == "up"
        processes = new_cluster.list_processes()
        members = [process for role in ("frontend", "node")
                   for process in processes.values() if process["role"] == role]
        # All stop first, so that no survivor reports another.
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for process in members:
                os.kill(process["pid"], signal_number)

        wait_until(lambda: get_state("show") == "recovering", "the tunnel is recovering")
        assert get_state("events") == "recovering"
