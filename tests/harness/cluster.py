"""A local cluster, driven through the ipsecgw command."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import yaml

from harness.process import BINARY_DIRECTORY, TIMEOUT_SECONDS, check_no_crash, run_command

IPSECGW = BINARY_DIRECTORY / "ipsecgw"
PEER_ID = "office.example"
OFFICE_PREFIX = "10.1.0.0/24"
OFFICE_HOST = "10.1.0.1"
CLOUD_PREFIX = "10.2.0.0/24"
CLOUD_HOST = "10.2.0.1"
ROUTER_MAC = "02:00:00:00:00:02"
DATA_PATHS = ["relay", "direct"]  # Those on which tests run by default.
ALL_DATA_PATHS = [*DATA_PATHS, "dpdk"]
# A calibrated front end admits only a few of the tests' tunnels, and fewer on a slow machine.
FRONTEND_CAPACITY = {"rate": "400M", "packet_rate": "100k"}
FRONTEND_CAPACITY_OPTIONS: dict[str, object] = {
    f"frontend_{name}": value for name, value in FRONTEND_CAPACITY.items()}
NODE_CAPACITY_OPTIONS: dict[str, object] = {"node_rate": "1G", "node_packet_rate": "250k"}
# By default, a node that gets no core for 150 ms is evicted, which loses packets.
LONG_FAILURE_TIMEOUT = "2s"
# The options of each new cluster. tests/conftest.py sets them before each test.
default_options = dict(FRONTEND_CAPACITY_OPTIONS)

Resource = dict[str, Any]


def format_options(options: dict[str, object]) -> list[str]:
    """Convert {"peer_id": "a"} to ["--peer-id", "a"]."""
    return [argument for name, value in options.items()
            for argument in ("--" + name.replace("_", "-"), str(value))]


class Cluster:
    """Methods take a command such as "tunnel show acme/office", and its options as keywords.

    The first `cluster up` also gets first_start_options. Clear them to test calibration.
    """

    def __init__(self, state_directory: Path, command_prefix: Sequence[str] = (),
                 executable: Path | str = IPSECGW) -> None:
        self.state_directory = state_directory
        self.credentials_directory = state_directory / "credentials"
        self.first_start_options = dict(default_options)
        self.set_executable(executable, command_prefix)

    def set_executable(self, executable: Path | str, command_prefix: Sequence[str] = ()) -> None:
        self._executable = [*command_prefix, "/usr/bin/env",
                            f"IPSECGW_STATE_DIR={self.state_directory}", str(executable)]

    def run_text(self, command: str, **options: object) -> str:
        return run_command(self._make_arguments(command, options)).stdout

    def run_for_warnings(self, command: str, **options: object) -> str:
        """Require the command to succeed, and return its standard error."""
        return run_command(self._make_arguments(command, options)).stderr

    def run_json(self, command: str, **options: object) -> Resource:
        resource: Resource = json.loads(self.run_text(command, **options, output="json"))
        return resource

    def run_expecting_error(self, command: str, **options: object) -> str:
        """Require the command to fail cleanly, and return its standard error."""
        result = run_command(self._make_arguments(command, options), check=False)
        assert result.returncode in (1, 2) and not result.stdout, f"unexpected {result}"
        return result.stderr

    def try_command(self, command: str, **options: object) -> bool:
        """Return whether the command succeeds."""
        return run_command(self._make_arguments(command, options), check=False).returncode == 0

    def read_role_config(self, role: str) -> Resource:
        """Return the generated configuration file of the first process of role."""
        path = self.state_directory / "config" / f"{role}-1.yaml"
        config: Resource = yaml.safe_load(path.read_text())
        return config

    def make_extra_frontend_config(self) -> Resource:
        """Return frontend-1's configuration without the endpoints by which siblings meet."""
        return {key: value for key, value in self.read_role_config("frontend").items()
                if key not in ("control_endpoint", "siblings")}

    def list_processes(self) -> dict[str, Resource]:
        processes = self.run_json("cluster status")["processes"]
        return {process["name"]: process for process in processes}

    def get_tenant_settings(self, name: str) -> Resource:
        """Omit the enforced rates, which follow the pool's free capacity up to a second later."""
        return {field: value for field, value in self.run_json(f"tenant show {name}").items()
                if not field.startswith("enforced_max_committed_")}

    def get_node_states(self) -> dict[str, str]:
        return {node["name"]: node["state"] for node in self.run_json("node list")["nodes"]}

    def signal_process(self, name: str, signal_number: signal.Signals) -> None:
        os.kill(self.list_processes()[name]["pid"], signal_number)

    def run_on_node_machines(self, command: str) -> None:
        """Run command in the network namespace of each node of a cluster on the direct path."""
        for process in self.list_processes().values():
            if process["role"] == "node":
                run_command(["nsenter", f"--net={process['network_namespace']}", *command.split()])

    def get_drop_count(self, reason: str) -> int:
        """Return the sum of one drop counter over the running nodes and front ends."""
        series = f'ipsecgw_dropped_packets_total{{reason="{reason}"}}'
        return sum(int(scrape_metrics(process).get(series, 0))
                   for process in self.list_processes().values()
                   if process["role"] in ("node", "frontend"))

    def _make_arguments(self, command: str, options: dict[str, object]) -> list[str]:
        if command.startswith("cluster up") and not (self.state_directory / "config").exists():
            options = self.first_start_options | options
        return self._executable + command.split() + format_options(options)


@contextlib.contextmanager
def manage_cluster(state_directory: Path, command_prefix: Sequence[str] = (),
                   executable: Path | str = IPSECGW) -> Iterator[Cluster]:
    """Yield a cluster that is not started yet. On exit, stop it, and check and keep its logs."""
    cluster = Cluster(state_directory, command_prefix, executable)
    try:
        yield cluster
    finally:
        cluster.run_json("cluster down")
        shutil.rmtree(state_directory / "data", ignore_errors=True)  # etcd preallocates 400 MB.
        print(f"cluster logs: {state_directory / 'logs'}", file=sys.stderr)
        for path in state_directory.glob("logs/*.log"):
            check_no_crash(path.name, path.read_bytes())


def make_network_options(**overrides: object) -> dict[str, object]:
    return {"vni": 100, "prefix": CLOUD_PREFIX, "vtep": "127.0.0.2", "router_mac": ROUTER_MAC,
            **overrides}


def make_tunnel_options(**overrides: object) -> dict[str, object]:
    return {"network": "prod", "peer_id": PEER_ID, "remote_prefix": OFFICE_PREFIX,
            "committed_rate": "20mbit", **overrides}


def fetch_page(process: Resource, path: str) -> tuple[int, str]:
    connection = http.client.HTTPConnection(process["metrics_endpoint"], timeout=TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def scrape_metrics(process: Resource) -> dict[str, float]:
    """Return the value of each Prometheus series of an element of list_processes()."""
    lines = fetch_page(process, "/metrics")[1].splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {series: float(value) for series, value in samples}
