"""A tenant at every documented limit changes its configuration, and the others do not notice."""

import contextlib
import ipaddress
import itertools
import json
import subprocess
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from bench.api_calls import ApiConnection
from harness.cluster import CLOUD_PREFIX, Cluster
from harness.large_tenant import (ROUTE_COUNT, SELECTOR_COUNT, TUNNEL_COUNT, LargeTenant, Update,
                                  call_api)
from harness.process import BINARY_DIRECTORY, IN_NEW_SESSION

pytestmark = pytest.mark.acceptance

CONCURRENT_REQUEST_COUNT = 16  # On each controller.
DURATION_SECONDS = 15

SCENARIO = f"""
duration: {DURATION_SECONDS}s
groups:
  - {{name: others, count: 100, committed_rate: 1 Mbit/s, committed_packet_rate: 100,
     traffic: {{packet_rate: 10 kpps}}}}
"""
NODE_DEATH = "events: [{at: 6s, action: kill, select: busiest, probed_tunnels: 50}]"


def connect_to_controllers(cluster: Cluster, token: str = "") -> list[ApiConnection]:
    return [ApiConnection(endpoint, cluster.credentials_directory, token)
            for endpoint in cluster.run_json("cluster status")["api_endpoints"]]


def send_updates(connection: ApiConnection, updates: Sequence[Update], first_index: int,
                 stop_event: threading.Event) -> int:
    """Repeat updates as fast as the API admits them, and return the number that it applied."""
    applied_count = 0
    for path, body in itertools.islice(itertools.cycle(updates), first_index, None):
        response = connection.send_request("PATCH", path, body)
        if response.status == 200:
            applied_count += 1
        else:
            assert response.body["code"] in ("rate_limited", "aborted"), response.body
        if stop_event.wait(float(response.headers.get("Retry-After", 0))):
            break
    return applied_count


@contextlib.contextmanager
def run_scenario(cluster: Cluster, scenario: str, report_path: Path) -> Iterator[None]:
    """Yield when the tunnels are up. On exit, require that the run passes."""
    scenario_path = report_path.with_suffix(".yaml")
    scenario_path.write_text(scenario)
    command = [*IN_NEW_SESSION, str(BINARY_DIRECTORY / "ipsecgw-load"), "run", str(scenario_path),
               "--state-dir", str(cluster.state_directory), "--report", str(report_path)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr and any("tunnels are up" in line for line in process.stderr)
        yield
        print(process.stderr.read())
    assert process.returncode == 0


def measure_during_updates(cluster: Cluster, tenant: LargeTenant, scenario: str,
                           report_path: Path) -> None:
    updates = tenant.list_updates()
    connections = [connection for token in tenant.tokens[:CONCURRENT_REQUEST_COUNT]
                   for connection in connect_to_controllers(cluster, token)]
    connections.append(connect_to_controllers(cluster)[0])  # It has no rate limit.
    stop_event = threading.Event()
    with (run_scenario(cluster, scenario, report_path),
          ThreadPoolExecutor(len(connections) + 1) as executor):
        traffic = executor.submit(tenant.send_traffic, stop_event)
        results = [executor.submit(send_updates, connection, updates, index, stop_event)
                   for index, connection in enumerate(connections)]
        threading.Timer(DURATION_SECONDS - 1, stop_event.set).start()
    traffic.result()
    applied_counts = (sum(result.result() for result in results[:-1]), results[-1].result())
    print(f"applied updates of the tenant and of an operator: {applied_counts}")
    assert min(applied_counts) >= len(updates)
    tenant.check_connections(connections[-1])


def measure_during_rekeys(cluster: Cluster, scenario: str, report_path: Path) -> None:
    """The /31 routes divide the devices' remote subnet, so each child SA gets them as selectors."""
    operator, stop_event = connect_to_controllers(cluster)[0], threading.Event()
    prefixes = [*map(str, ipaddress.ip_network(CLOUD_PREFIX).subnets(new_prefix=31)),
                *(f"fd00:0:{index:x}::/48" for index in range(ROUTE_COUNT))]
    with run_scenario(cluster, scenario, report_path):
        threading.Timer(DURATION_SECONDS - 1, stop_event.set).start()
        networks = call_api(operator, "GET", "/v1/networks?limit=1000")["items"]
        # They belong to the first tenant of the scenario.
        updates = [(f"/v1/tenants/{network['tenant']}/networks/{network['name']}",
                    {"routes": [{**network["routes"][0], "prefix": prefix}
                                for prefix in prefixes[:route_count]]})
                   for route_count in (SELECTOR_COUNT, ROUTE_COUNT) for network in networks
                   if network["tenant"].endswith("-0")]
        assert send_updates(operator, updates, 0, stop_event) >= 15


def check_reports(directory: Path) -> None:
    steady_report, fault_report = (json.loads((directory / name).read_text())
                                   for name in ("steady.json", "node_death.json"))
    assert steady_report["loss_ratio"] == 0
    assert steady_report["p99_delay_us"] < 20_000
    assert fault_report["failed_over_tunnel_count"] > 0
    assert fault_report["max_outage_ms"] < 1000
    for report in (steady_report, fault_report):
        assert report["false_eviction_count"] == report["refused_tunnel_count"] == 0


def test_other_tenants_do_not_notice(new_cluster: Cluster, tmp_path: Path) -> None:
    new_cluster.run_json("cluster up", nodes=5)
    with contextlib.ExitStack() as resources:
        tenant = LargeTenant(connect_to_controllers(new_cluster)[0], resources)
        measure_during_updates(new_cluster, tenant, SCENARIO, tmp_path / "steady.json")
        measure_during_updates(new_cluster, tenant, SCENARIO + NODE_DEATH,
                               tmp_path / "node_death.json")
    check_reports(tmp_path)


def test_other_tenants_do_not_notice_devices_that_respond(new_cluster: Cluster,
                                                          tmp_path: Path) -> None:
    new_cluster.run_json("cluster up", nodes=5)
    scenario = SCENARIO.replace("groups:", f"""groups:
  - {{name: responding, count: {TUNNEL_COUNT}, tenants: 1, committed_rate: 10 kbit/s}}""")
    measure_during_rekeys(new_cluster, scenario, tmp_path / "steady.json")
    measure_during_rekeys(new_cluster, scenario + NODE_DEATH, tmp_path / "node_death.json")
    check_reports(tmp_path)
