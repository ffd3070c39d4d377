"""No process that holds a secret dumps core, wherever kernel.core_pattern sends the dump."""

import os
import resource
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import IPSECGW, Cluster, manage_cluster
from harness.process import wait_until


def test_every_role_and_etcd_refuse_a_piped_dump(cluster: Cluster) -> None:
    for name, process in cluster.list_processes().items():
        # The kernel applies no other value of the limit to a pipe.
        assert resource.prlimit(process["pid"], resource.RLIMIT_CORE)[0] == 1, name
        assert int(Path(f"/proc/{process['pid']}/coredump_filter").read_text(), 16) == 0, name


def test_command_dumps_no_core_without_a_limit(cluster: Cluster, tmp_path: Path) -> None:
    """The kernel ignores the limit like this if core_pattern names a socket."""
    input_path = tmp_path / "resources.yaml"
    os.mkfifo(input_path)
    command = [str(argument) for argument in
               (IPSECGW, "apply", "-f", input_path, "--state-dir", cluster.state_directory)]

    # open() returns once the command reads its input.
    with subprocess.Popen(command, cwd=tmp_path) as process, input_path.open("w"):
        resource.prlimit(process.pid, resource.RLIMIT_CORE, (resource.RLIM_INFINITY,) * 2)
        process.send_signal(signal.SIGABRT)
        status = os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)

    assert status is not None
    assert (status.si_code, status.si_status) == (os.CLD_KILLED, signal.SIGABRT)


def test_crash_of_a_process_fails_the_teardown(tmp_path: Path) -> None:
    with (pytest.raises(AssertionError, match="node-1.log has a crash"),
          manage_cluster(tmp_path / "cluster") as cluster):
        cluster.run_json("cluster up", nodes=1, frontends=1, controllers=1)
        cluster.signal_process("node-1", signal.SIGSEGV)
        wait_until(lambda: not cluster.list_processes()["node-1"]["pid"], "node-1 has ended")
