"""Link faults in a network namespace, injected by the code that scenarios use."""

import contextlib
import subprocess
from collections.abc import Iterator

from harness.cluster import Cluster, format_options
from harness.namespace import NetworkNamespace
from harness.process import BINARY_DIRECTORY, run_command

FAULT_COMMAND = [str(BINARY_DIRECTORY / "ipsecgw-load"), "fault"]


def prepare_link_faults(namespace: NetworkNamespace, cluster: Cluster) -> None:
    """Call it before the first start of cluster."""
    run_command([*namespace.command_prefix, *FAULT_COMMAND, "prepare",
                 "--state-dir", cluster.state_directory])


@contextlib.contextmanager
def inject_fault(namespace: NetworkNamespace, action: str, **options: object) -> Iterator[None]:
    """The fault is in effect from the entry to the exit."""
    command = [*namespace.command_prefix, *FAULT_COMMAND, action, *format_options(options)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout and process.stdout.readline() == b"injected\n", f"{command} failed"
        yield
    assert process.returncode == 0, f"{command} did not repair its fault"
