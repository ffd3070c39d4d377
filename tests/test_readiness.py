"""`cluster show` and the metrics count only the members that can do their work."""

import signal

import pytest

from harness.cluster import IPSECGW, Cluster, Resource, make_network_options, scrape_metrics
from harness.process import run_command, wait_until
from harness.store import kill_processes


@pytest.mark.parametrize("role", ["frontend", "controller"])
def test_process_that_has_exited_is_not_listed(new_cluster: Cluster, role: str) -> None:
    """With this failure_timeout, silence alone would show the exit only after 15 s."""
    new_cluster.run_json("cluster up", failure_timeout="5s")
    name = f"{role}-2"

    def is_missing() -> bool:
        status = new_cluster.run_json("cluster show")
        return not status["is_ready"] and all(item["name"] != name for item in status[f"{role}s"])

    new_cluster.signal_process(name, signal.SIGKILL)

    wait_until(is_missing, f"{name} is missing", 10)


def test_wait_ends_only_when_the_cluster_is_ready_again(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up")
    kill_processes(new_cluster, "frontend-2")
    wait_until(lambda: not new_cluster.run_json("cluster show")["is_ready"], "it is not ready")

    assert "was not ready" in new_cluster.run_expecting_error("cluster wait", timeout="1s",
                                                              stable_for="0s")
    assert "must exceed" in new_cluster.run_expecting_error("cluster wait", timeout="1s")

    new_cluster.run_json("cluster up")
    assert new_cluster.run_json("cluster wait", stable_for="300ms") == {"is_ready": True}


def test_wait_fails_while_a_node_is_lost(new_cluster: Cluster) -> None:
    def is_ready_without(name: str) -> bool:
        status = new_cluster.run_json("cluster show")
        return bool(status["is_ready"]) and name in status["lost_nodes"]

    new_cluster.run_json("cluster up")
    new_cluster.run_json("cluster wait", stable_for="300ms")
    kill_processes(new_cluster, "node-1")
    wait_until(lambda: is_ready_without("node-1"), "node-1 is lost")

    assert "was not ready" in new_cluster.run_expecting_error("cluster wait", timeout="1s",
                                                              stable_for="0s")

    new_cluster.run_json("cluster up")
    assert new_cluster.run_json("cluster wait", stable_for="300ms") == {"is_ready": True}


def test_restart_in_turn_stops_at_a_node_that_does_not_return(new_cluster: Cluster) -> None:
    def get_status() -> Resource:
        return new_cluster.run_json("cluster show")

    def drain_stop_and_undrain(name: str) -> None:
        new_cluster.run_json(f"node drain {name}")
        new_cluster.run_json(f"cluster stop-node {name}")
        wait_until(lambda: name not in new_cluster.get_node_states() and get_status()["is_ready"],
                   f"{name} has left a ready cluster")
        new_cluster.run_json(f"node undrain {name}")
        status = get_status()
        assert not status["is_ready"]
        assert any(f"node '{name}' has not returned" in text for text in status["unready_reasons"])
        assert status["lost_nodes"] == [name]

    new_cluster.run_json("cluster up", nodes=5)

    drain_stop_and_undrain("node-1")
    new_cluster.run_json("cluster up")
    wait_until(lambda: bool(get_status()["is_ready"]), "node-1 has returned")
    drain_stop_and_undrain("node-2")
    new_cluster.run_json("cluster forget node-2")
    wait_until(lambda: bool(get_status()["is_ready"]), "node-2 is forgotten")
    assert get_status()["lost_nodes"] == []


def test_store_outage_is_reported_while_the_shards_keep_running(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up")
    controllers = [process for process in new_cluster.list_processes().values()
                   if process["role"] == "controller"]

    def sum_gauges() -> list[float]:
        metrics = [scrape_metrics(process) for process in controllers]
        return [sum(values[f"ipsecgw_controller_{name}"] for values in metrics)
                for name in ("shards", "is_scheduler", "reaches_store")]

    kill_processes(new_cluster, "store-1", "store-2")
    wait_until(lambda: sum_gauges() == [256, 0, 0], "only the shards run")
    status = new_cluster.run_json("cluster show")
    assert not status["is_ready"]
    assert "tunnels still rekey and fail over, but changes" in status["unready_reasons"][0]
    new_cluster.run_json("cluster up")
    wait_until(lambda: sum_gauges() == [256, 1, len(controllers)], "the scheduler runs again")


@pytest.mark.parametrize("lost_names", [("frontend-1", "frontend-2"), ("node-1",)],
                         ids=["frontends", "nodes"])
def test_group_that_carries_no_traffic_exports_zero_active_frontends(
        new_cluster: Cluster, lost_names: tuple[str, ...]) -> None:
    new_cluster.run_json("cluster up", controllers=1, nodes=1)
    new_cluster.run_json("tenant create acme")
    new_cluster.run_json("network create acme/prod", **make_network_options())
    new_cluster.run_json("tunnel create acme/office", network="prod", peer_id="office.example",
                         remote_prefix="10.1.0.0/24", committed_rate="1M")
    controller = new_cluster.list_processes()["controller-1"]

    def get_active_count() -> float:
        return scrape_metrics(controller)['ipsecgw_controller_active_frontends{group="default"}']

    wait_until(lambda: get_active_count() == 2, "both front ends are active")
    kill_processes(new_cluster, *lost_names)
    wait_until(lambda: get_active_count() == 0, "no front end is active")


def test_group_without_tunnels_exports_no_count_of_frontends(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", controllers=1, nodes=1)
    new_cluster.run_json("tenant create acme")
    new_cluster.run_json("network create acme/prod", **make_network_options(),
                         frontend_group="planned")

    def list_samples() -> list[str]:
        return [name for name in scrape_metrics(new_cluster.list_processes()["controller-1"])
                if name.startswith("ipsecgw_controller_active_frontends")]

    assert wait_until(list_samples, "the metric has a sample") == [
        'ipsecgw_controller_active_frontends{group="default"}']


@pytest.mark.acceptance
def test_cluster_starts_with_a_long_failure_timeout(new_cluster: Cluster) -> None:
    run_command([IPSECGW, "cluster", "up", "--failure-timeout", "45s", "--state-dir",
                 new_cluster.state_directory], timeout=600)

    assert new_cluster.run_json("cluster show")["is_operational"]


@pytest.mark.xfail(reason="is_ready changes only once a failure has been detected",
                   raises=AssertionError, strict=False)
def test_cluster_is_not_ready_just_after_a_member_hangs(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", controllers=1, nodes=2, failure_timeout="3s")
    wait_until(lambda: bool(new_cluster.run_json("cluster show")["is_ready"]), "it is ready")

    new_cluster.signal_process("node-1", signal.SIGSTOP)

    assert not new_cluster.run_json("cluster show")["is_ready"]
