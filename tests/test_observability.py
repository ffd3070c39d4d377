"""Metrics, alert rules, health checks and logs."""

import json
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster, Resource, fetch_page, scrape_metrics
from harness.loopback_site import LoopbackSite
from harness.process import REPOSITORY_DIRECTORY, run_command, wait_until
from harness.store import STORE_MEMBERS, kill_processes, read_log

ALERTS_PATH = REPOSITORY_DIRECTORY / "deploy/prometheus/alerts.yaml"
DASHBOARD_PATH = REPOSITORY_DIRECTORY / "deploy/grafana/dashboard.json"


def list_gateway_processes(cluster: Cluster) -> list[Resource]:
    return [process for process in cluster.list_processes().values() if process["role"] != "store"]


def test_alert_rules_fire_only_in_faults() -> None:
    run_command(["promtool", "check", "rules", "--lint-fatal", ALERTS_PATH])
    run_command(["promtool", "test", "rules", REPOSITORY_DIRECTORY / "tests/alerts_test.yaml"])


def test_dashboard_queries_are_valid(tmp_path: Path) -> None:
    rules = [{"record": f"panel_{panel['id']}_{target['refId']}",
              "expr": target["expr"].replace("$__rate_interval", "1m")}
             for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]
             for target in panel["targets"]]
    path = tmp_path / "rules.yaml"
    path.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))

    assert rules
    run_command(["promtool", "check", "rules", path])


def test_connected_tunnels_are_counted_once(cluster: Cluster) -> None:
    def count_connected(kind: str) -> float:
        return sum(scrape_metrics(process)[f'ipsecgw_shard_connected_tunnels{{kind="{kind}"}}']
                   for process in cluster.list_processes().values()
                   if process["role"] == "controller")

    previous_count = count_connected("site")
    with LoopbackSite(cluster) as site:
        site.check_round_trip()
        wait_until(lambda: count_connected("site") == previous_count + 1, "the tunnel is counted")
        assert count_connected("laptop") == 0


def test_alert_rules_and_dashboard_use_metrics_that_the_cluster_exports(cluster: Cluster) -> None:
    def list_exported_names() -> set[str]:
        return {series.split("{")[0] for process in cluster.list_processes().values()
                for series in scrape_metrics(process)}

    used_names = set(re.findall(r"(?:ipsecgw|etcd)_\w+",
                                ALERTS_PATH.read_text() + DASHBOARD_PATH.read_text()))
    assert used_names - list_exported_names() == {"ipsecgw_evictions_total"}

    kill_processes(cluster, "node-1")

    wait_until(lambda: used_names <= list_exported_names(), "the eviction is counted")


def test_metrics_follow_the_conventions_and_name_no_tunnel(cluster: Cluster) -> None:
    with LoopbackSite(cluster) as site:
        site.check_round_trip()

    for process in list_gateway_processes(cluster):
        _, page = fetch_page(process, "/metrics")
        subprocess.run(["promtool", "check", "metrics"], check=True, text=True, input=page)
        for value in re.findall('="(.*?)"', page):
            assert re.fullmatch(r"[a-z_]+|0|node-\d", value) and value not in ("office", "prod")


def test_processes_stay_healthy_while_they_are_not_ready(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", failure_timeout="3s")
    processes = new_cluster.list_processes()
    for process in list_gateway_processes(new_cluster):
        assert fetch_page(process, "/healthz") == fetch_page(process, "/readyz") == (200, "ok\n")

    kill_processes(new_cluster, *STORE_MEMBERS)
    new_cluster.signal_process("frontend-1", signal.SIGTERM)

    for name, problem in [("frontend-1", "the front end is stopping\n"),
                          ("controller-1", "the store does not answer\n")]:
        wait_until(lambda: fetch_page(processes[name], "/readyz") == (503, problem), problem)
        assert fetch_page(processes[name], "/healthz") == (200, "ok\n")


def test_json_log_has_the_fields_of_an_eviction(new_cluster: Cluster,
                                                monkeypatch: pytest.MonkeyPatch) -> None:
    def find_eviction() -> Resource | None:
        entries = [json.loads(line) for line in read_log(new_cluster, "controller-1").splitlines()]
        return next((entry for entry in entries if "evicting node" in entry["message"]), None)

    monkeypatch.setenv("IPSECGW_LOG_FORMAT", "json")
    new_cluster.run_json("cluster up", controllers=1)

    kill_processes(new_cluster, "node-2")

    entry = wait_until(find_eviction, "the eviction is logged")
    assert entry.keys() == {"time", "level", "message", "node", "cause"}
    assert (entry["level"], entry["node"]) == ("warning", "node-2")
