"""A VNI passes to another tenant only after every member has dropped its former network."""

import shutil
import signal
from pathlib import Path

from harness.cluster import Cluster, make_network_options, make_tunnel_options
from harness.process import wait_until
from harness.store import STORE_MEMBERS, kill_processes, serve_members, wait_for_voters


def create_network(cluster: Cluster, tenant: str, vni: int) -> None:
    cluster.run_json(f"tenant create {tenant}")
    cluster.run_json(f"network create {tenant}/prod", **make_network_options(vni=vni))
    cluster.run_json(f"tunnel create {tenant}/office", **make_tunnel_options())


def delete_network(cluster: Cluster, tenant: str) -> None:
    cluster.run_json(f"tunnel delete {tenant}/office")
    cluster.run_json(f"network delete {tenant}/prod")


def test_paused_node_and_lost_frontend_reserve_the_vni(new_cluster: Cluster) -> None:
    cluster, options = new_cluster, make_network_options(vni=301)
    cluster.run_json("cluster up")
    create_network(cluster, "old", 301)
    cluster.run_json("tenant create new")

    cluster.signal_process("node-2", signal.SIGSTOP)
    wait_until(lambda: cluster.get_node_states().get("node-2") != "active", "the node is evicted")
    cluster.signal_process("frontend-2", signal.SIGKILL)
    delete_network(cluster, "old")
    error = cluster.run_expecting_error("network create new/prod", **options)
    assert "VNI 301 may still be forwarded by front end 'frontend-2', node 'node-2'" in error

    cluster.signal_process("node-2", signal.SIGCONT)
    wait_until(lambda: "node-2" not in cluster.run_expecting_error("network create new/prod",
                                                                   **options), "the node returns")
    wait_until(lambda: cluster.try_command("cluster forget frontend-2"), "the front end is lost")
    assert cluster.run_json("network create new/prod", **options)["vni"] == 301


def test_restore_reserves_the_vni_of_a_removed_network(new_cluster: Cluster,
                                                       tmp_path: Path) -> None:
    cluster, options = new_cluster, make_network_options(vni=302)
    cluster.run_json("cluster up", nodes=2, controllers=1, frontends=1)
    cluster.run_json("tenant create new")
    cluster.run_json(f"store backup {tmp_path}/backup")
    create_network(cluster, "old", 302)
    cluster.signal_process("node-2", signal.SIGSTOP)
    # A member that is still live delays only the removal of the tunnels that it hosts.
    wait_until(lambda: cluster.get_node_states().get("node-2") != "active", "the node is evicted")

    cluster.run_json(f"store restore {tmp_path}/backup")

    assert "node 'node-2'" in cluster.run_expecting_error("network create new/prod", **options)
    cluster.signal_process("node-2", signal.SIGCONT)
    wait_until(lambda: cluster.try_command("network create new/prod", **options), "it returns")


def test_restore_into_an_empty_store_reserves_a_vni_that_the_backup_lacks(new_cluster: Cluster,
                                                                          tmp_path: Path) -> None:
    cluster, options = new_cluster, make_network_options(vni=303)
    cluster.run_json("cluster up", nodes=2, controllers=1, frontends=1)
    cluster.run_json("tenant create new")
    cluster.run_json(f"store backup {tmp_path}/backup")
    create_network(cluster, "old", 303)
    cluster.signal_process("node-2", signal.SIGSTOP)
    kill_processes(cluster, *STORE_MEMBERS)
    shutil.rmtree(cluster.state_directory / "data")
    with serve_members(cluster, *STORE_MEMBERS):
        wait_for_voters(cluster)

        wait_until(lambda: cluster.try_command(f"store restore {tmp_path}/backup", revive="all"),
                   "the restore does not race with the store's initialization")

        wait_until(lambda: cluster.try_command("tenant create later"), "the scheduler has reloaded")
        assert "node 'node-2'" in cluster.run_expecting_error("network create new/prod", **options)
        cluster.signal_process("node-2", signal.SIGCONT)
        wait_until(lambda: cluster.try_command("network create new/prod", **options), "it returns")


def test_frontend_is_forgotten_directly_after_its_stop(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=2, controllers=1, failure_timeout="1s")
    new_cluster.signal_process("frontend-2", signal.SIGTERM)

    assert new_cluster.run_json("cluster forget frontend-2")["was_lost"]
    assert "no lost node" in new_cluster.run_expecting_error("cluster forget frontend-2")


def test_healthy_cluster_passes_a_vni_in_one_request(cluster: Cluster) -> None:
    for tenant in ("first", "second", "third"):
        create_network(cluster, tenant, 300)
        assert cluster.run_json(f"network show {tenant}/prod")["vni"] == 300
        delete_network(cluster, tenant)
