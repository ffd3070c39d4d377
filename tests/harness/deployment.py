"""A deployment from `cluster generate`. Each machine is one loopback address of a namespace."""

import contextlib
import json
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import yaml

from harness.cluster import FRONTEND_CAPACITY, IPSECGW, Resource, default_options
from harness.namespace import NetworkNamespace
from harness.process import run_in_background, wait_until

RUN_TIMEOUT_SECONDS = 180
GROUPS = [{"name": "edge", "gateway_address": "192.0.2.1", "vxlan_address": "198.51.100.1",
           "addressing": "load_balancer"}]


class Deployment:
    """Processes have names such as "node-a", and start from `executable`."""

    api_endpoint = "127.0.1.1:7402"
    load_options = ["--address", "127.0.2.1", "--frontend-group", "edge",
                    "--next-hop", "127.0.1.4:7410,127.0.1.5:7410,127.0.1.7:7410"]

    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        self.directory = directory
        self.stack = stack
        stack.callback(self._remove_store_data)
        self.namespace = stack.enter_context(contextlib.closing(NetworkNamespace()))
        self.executable = IPSECGW
        self.inventory_fields: Resource = {"frontend_groups": GROUPS, "data_path": "relay",
                                           "frontend": {"capacity": FRONTEND_CAPACITY}}
        self.inventory_fields |= {name: value for name, value in default_options.items()
                                  if not name.startswith("frontend_")}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.api_options = ["--endpoint", self.api_endpoint,
                            "--token-file", str(directory / "out/client/api-token"),
                            "--ca-file", str(directory / "out/client/api-ca.pem")]

    def run_command(self, *command: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.namespace.command_prefix, *map(str, command)], text=True,
                              cwd=self.directory, capture_output=True, check=False,
                              timeout=RUN_TIMEOUT_SECONDS)

    def run_json(self, *arguments: object) -> Resource:
        result = self.run_command(self.executable, *arguments, "--output", "json")
        assert result.returncode == 0, f"{arguments}: {result.stderr}"
        resource: Resource = json.loads(result.stdout)
        return resource

    def read_api(self, *command: str) -> Resource:
        """Return the result of command, or {} if it fails."""
        result = self.run_command(self.executable, *command, *self.api_options, "--output", "json")
        resource: Resource = json.loads(result.stdout) if result.returncode == 0 else {}
        return resource

    def generate_files(self, machines: list[Resource]) -> subprocess.CompletedProcess[str]:
        (self.directory / "inventory.yaml").write_text(
            yaml.safe_dump(self.inventory_fields | {"machines": machines}))
        return self.run_command(self.executable, "cluster", "generate",
                                "--inventory", "inventory.yaml", "--output-dir", "out")

    def read_files(self) -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in self.directory.glob("out/**/*")
                if path.is_file()}

    def get_config_path(self, name: str) -> Path:
        role, machine = name.split("-")
        return self.directory / f"out/machines/{machine}/config/{role}.yaml"

    def list_names(self, role: str) -> list[str]:
        return sorted(name for name in self.processes if name.startswith(role))

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def get_command_prefix(self, name: str) -> list[str]:
        return self.namespace.command_prefix

    def start_process(self, name: str, *command: object) -> subprocess.Popen[bytes]:
        log_path = self.directory / f"{name}.log"
        if log_path.exists():
            log_path.rename(f"{log_path}.{len(list(self.directory.glob(f'{name}.log*')))}")
        return self.stack.enter_context(
            run_in_background([*self.get_command_prefix(name), *command], log_path))

    def start_role(self, name: str) -> None:
        path = self.get_config_path(name)
        self.processes[name] = self.start_process(name, self.executable, "serve", path.stem,
                                                  "--config", path)

    def stop_role(self, name: str) -> None:
        process = self.processes.pop(name)
        assert process.poll() is None, f"{name} has exited with {process.returncode}"
        process.terminate()
        process.wait(RUN_TIMEOUT_SECONDS)

    def start_routing(self) -> None:
        """Start what brings the group's addresses to the front ends."""

    def start_roles(self) -> None:
        for path in self.directory.glob("out/machines/*/config/*.yaml"):
            self.start_role(yaml.safe_load(path.read_text())["name"])
        self.start_routing()
        wait_until(self.is_complete, "every member is ready", RUN_TIMEOUT_SECONDS)

    def is_complete(self) -> bool:
        """Whether the cluster is ready, and has exactly the running processes as members."""
        cluster = self.read_api("cluster", "show")
        return (bool(cluster.get("is_ready"))
                and cluster["ready_node_count"] == len(self.list_names("node"))
                and all(controller["shard_count"] for controller in cluster["controllers"])
                and all(sorted(member["name"] for member in cluster[f"{role}s"])
                        == self.list_names(role) for role in ("controller", "frontend")))

    def wait_until_routable(self, name: str) -> None:
        """Wait until what holds the group's addresses could send to the front end name."""

    def _remove_store_data(self) -> None:
        for path in self.directory.glob("out/machines/*/data"):
            shutil.rmtree(path)  # etcd preallocates 128 MB.


@contextlib.contextmanager
def manage_deployment(directory: Path) -> Iterator[Deployment]:
    with contextlib.ExitStack() as stack:
        yield Deployment(directory, stack)
