"""A local cluster whose store members start one by one, as on separate machines."""

import contextlib
import dataclasses
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

import yaml

from harness.cluster import IPSECGW, Cluster, Resource
from harness.process import run_in_background, wait_until
from harness.store import STORE_MEMBERS, kill_processes

FIRST_ADDED_PORT = 1100  # A local cluster has its own address, and uses higher ports.
RECOVERY_TIMEOUT_SECONDS = 90
FAILURE_TIMEOUT_SECONDS = 2


@dataclasses.dataclass(frozen=True)
class CrashPoint:
    """The main thread's call_number-th use of system_call, before it executes etcd."""

    system_call: str
    call_number: int

    def make_command_prefix(self) -> list[str]:
        return ["strace", "--daemonize", "--detach-on=execve", "--output=/dev/null",
                f"--trace={self.system_call}",
                f"--inject={self.system_call}:signal=KILL:when={self.call_number}"]


class ServedStore:
    """Starts cluster with one controller, and adds members until there are member_count."""

    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack,
                 member_count: int = len(STORE_MEMBERS)) -> None:
        self.cluster = cluster
        self.names = [f"store-{number}" for number in range(1, member_count + 1)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._stack = stack
        self._start_count = 0
        cluster.run_json("cluster up", nodes=3, controllers=1, frontends=1,
                         failure_timeout=f"{FAILURE_TIMEOUT_SECONDS}s")
        config = cluster.read_role_config("store")
        self._members = {member["name"]: member for member in config["members"]}
        address = config["members"][0]["client_endpoint"].split(":")[0]
        for index, name in enumerate(self.names[len(STORE_MEMBERS):]):
            port = FIRST_ADDED_PORT + 3 * index
            self._members[name] = {"name": name, "client_endpoint": f"{address}:{port}",
                                   "peer_endpoint": f"{address}:{port + 1}"}
            self.get_config_path(name).write_text(yaml.safe_dump(config | {
                "name": name, "data_directory": str(self.get_data_directory(name)),
                "metrics_endpoint": f"{address}:{port + 2}"}))
        if member_count > len(STORE_MEMBERS):
            self.distribute_members(self.names)
            self.start_processes(*self.names[len(STORE_MEMBERS):])
            self.wait_for_voters()
            self.restart_processes("controller-1")
            self.wait_until_writable()

    def get_config_path(self, name: str) -> Path:
        return self.cluster.state_directory / "config" / f"{name}.yaml"

    def get_data_directory(self, name: str) -> Path:
        return self.cluster.state_directory / "data" / name

    def distribute_members(self, names: Sequence[str]) -> None:
        """List only names in their role files, and in the controller's."""
        self.names = list(names)
        members = [self._members[name] for name in names]
        for name in names:
            self.update_config(name, members=members)
        self.update_config("controller-1",
                           store_endpoints=[member["client_endpoint"] for member in members])

    def update_config(self, name: str, **fields: object) -> None:
        path = self.get_config_path(name)
        path.write_text(yaml.safe_dump(yaml.safe_load(path.read_text()) | fields))

    def start_processes(self, *names: str, command_prefix: Sequence[str] = ()) -> None:
        for name in names:
            self._start_count += 1
            self.processes[name] = self._stack.enter_context(run_in_background(
                [*command_prefix, IPSECGW, "serve", name.split("-")[0],
                 "--config", self.get_config_path(name)],
                self.cluster.state_directory / "logs" / f"{name}.{self._start_count}.log"))

    def read_latest_log(self, name: str) -> str:
        """Return the log of the last start of name by this object."""
        paths = (self.cluster.state_directory / "logs").glob(f"{name}.*.log")
        return max(paths, key=lambda path: int(path.suffixes[0][1:])).read_text()

    def kill_processes(self, *names: str) -> None:
        unserved_names = [name for name in names if name not in self.processes]
        for name in set(names) - set(unserved_names):
            self.processes[name].kill()
            self.processes[name].wait()
        kill_processes(self.cluster, *unserved_names)

    def restart_processes(self, *names: str) -> None:
        self.kill_processes(*names)
        self.start_processes(*names)

    def has_crashed(self, name: str) -> bool:
        return self.processes[name].poll() == -signal.SIGKILL

    def run_until_crash(self, name: str, crash_point: CrashPoint) -> bool:
        """Start name, and return whether it reaches crash_point before it votes."""
        self.start_processes(name, command_prefix=crash_point.make_command_prefix())
        wait_until(lambda: self.has_crashed(name) or name in self.list_voters(),
                   f"{name} votes or reaches {crash_point}", RECOVERY_TIMEOUT_SECONDS)
        return self.has_crashed(name)

    def get_reports(self) -> dict[str, Resource]:
        names = {member["client_endpoint"]: name for name, member in self._members.items()}
        return {names[report["endpoint"]]: report
                for report in self.cluster.run_json("store status")["members"]}

    def list_voters(self) -> set[str]:
        return {name for name, report in self.get_reports().items()
                if report["state"] in ("leader", "follower")}

    def find_leader(self) -> str:
        return wait_until(lambda: [name for name, report in self.get_reports().items()
                                   if report["state"] == "leader"], "a member leads")[0]

    def wait_for_voters(self, *names: str) -> None:
        """Wait for names, or else for every member."""
        expected_names = set(names or self.names)
        wait_until(lambda: expected_names <= self.list_voters(), f"{expected_names} vote",
                   RECOVERY_TIMEOUT_SECONDS)

    def wait_for_problem(self, name: str, text: str) -> None:
        wait_until(lambda: text in (self.get_reports()[name]["problem"] or ""),
                   f"{name} reports {text!r}", RECOVERY_TIMEOUT_SECONDS)

    def wait_until_writable(self) -> None:
        def is_writable() -> bool:
            self._start_count += 1
            return self.cluster.try_command(f"tenant create probe-{self._start_count}")

        wait_until(is_writable, "the API accepts a change", RECOVERY_TIMEOUT_SECONDS)
