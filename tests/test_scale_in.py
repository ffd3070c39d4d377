"""Nodes that the autoscaler has stopped leave no trace in the cluster."""

import time

from harness.cluster import Cluster, make_network_options
from harness.process import wait_until


def test_stopped_nodes_do_not_count_as_lost(new_cluster: Cluster) -> None:
    cluster = new_cluster
    cluster.run_json("cluster up", nodes=8, max_nodes=8, min_nodes=3, scale_in_delay="2s",
                     controllers=1, frontends=1)
    wait_until(lambda: len(cluster.run_json("node list")["nodes"]) == 3, "the scale-in ends")
    time.sleep(5)  # The API does not show when the autoscaler has finished with a node.
    for tenant in ("first", "second"):
        cluster.run_json(f"tenant create {tenant}")
    network_options = make_network_options(vni=100)
    cluster.run_json("network create first/prod", **network_options)
    assert cluster.try_command("network delete first/prod")

    # A lost node could still forward for the first tenant, and so would keep the VNI reserved.
    wait_until(lambda: cluster.try_command("network create second/prod", **network_options),
               "the second tenant has the VNI")
