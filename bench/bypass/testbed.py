"""The cores, huge pages and memif links of one run."""

import contextlib
import fcntl
import itertools
import os
from abc import ABC, abstractmethod
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from bench.affinity import find_threads
from bench.cases import Case
from bench.generator import GeneratorProcess

HUGE_PAGE_DIRECTORY = Path("/sys/kernel/mm/hugepages/hugepages-2048kB")
HUGE_PAGE_MEBIBYTES = 2
WITNESS_COUNT = 3
NETWORK_THREAD_COUNT = 5
HIGHEST_PRIORITY = -20


def _add_huge_pages(count: int) -> int:
    """Return by how many pages the kernel has changed its pool."""
    path = HUGE_PAGE_DIRECTORY / "nr_hugepages"
    with path.open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # Against a concurrent run.

        def count_pages() -> int:
            return (int(path.read_text())
                    - int((HUGE_PAGE_DIRECTORY / "surplus_hugepages").read_text()))

        previous_count = count_pages()
        path.write_text(str(max(0, previous_count + count)))
        return count_pages() - previous_count


@contextlib.contextmanager
def reserve_huge_pages(mebibytes: int) -> Iterator[None]:
    """Enlarge the machine's pool of huge pages until the context exits."""
    count = mebibytes // HUGE_PAGE_MEBIBYTES
    added_count = _add_huge_pages(count)
    try:
        assert added_count == count, f"the kernel reserved {added_count} of {count} huge pages"
        yield
    finally:
        _add_huge_pages(-added_count)


def raise_priority(pid: int) -> None:
    """Keep other programs from preempting a process that has a session of its own."""
    assert os.getsid(pid) == pid, f"process {pid} shares its session"
    for thread_id in find_threads([pid]):
        with contextlib.suppress(ProcessLookupError):  # It has exited.
            os.setpriority(os.PRIO_PROCESS, thread_id, HIGHEST_PRIORITY)
    if (path := Path(f"/proc/{pid}/autogroup")).exists():
        path.write_text(str(HIGHEST_PRIORITY))


class BypassTestbed:
    def __init__(self, case: Case, directory: Path, resources: contextlib.ExitStack) -> None:
        self.case = case
        self.directory = directory
        self.resources = resources
        self.socket_path = directory / "memif"
        self.links: list[dict[str, str]] = []  # LinkOptions of tools/bench/bypass/, by memif ID.
        cores = sorted(os.sched_getaffinity(0), reverse=True)
        if len(cores) < 2:
            raise ValueError("the generator and the gateway need a core each")
        # With under 11 cores they overlap, but the measured worker always has its own.
        self.worker_core = cores[0]
        next_cores = itertools.cycle(cores[1:])
        self.frontend_core = next(next_cores)
        self.network_cores = list(itertools.islice(next_cores, NETWORK_THREAD_COUNT))
        self.witness_cores = list(itertools.islice(next_cores, WITNESS_COUNT))
        self.other_cores = cores[2 + NETWORK_THREAD_COUNT + WITNESS_COUNT:] or cores[1:]

    def add_link(self, network: str, **fields: str) -> str:
        """Return the DPDK device of a new link. The first link of a network gets its traffic."""
        link_id = len(self.links)
        self.links.append({"network": network, **fields})
        return (f"net_memif{link_id},role=client,id={link_id},socket={self.socket_path},"
                f"socket-abstract=no,zero-copy=yes,rsize={self.case.ring_size.bit_length() - 1}")


class BypassGateway(ABC):
    """Its constructor adds its links to the testbed. Its processes end with the testbed."""

    kind: str  # A GatewayKind of tools/bench/traffic_run.h.
    huge_page_mebibytes: int

    def __init__(self, testbed: BypassTestbed) -> None:
        self.testbed = testbed
        self.process_roles: dict[int, str] = {}  # By PID.
        self.generator_prefix: list[str] = []
        self.generator_options: dict[str, Any] = {}  # Further BypassOptions.
        self.group_fields: dict[str, Any] = {}  # For the scenario's group of tunnels.

    @abstractmethod
    def start_processes(self, generator: GeneratorProcess) -> None:
        """Start the gateway, and answer the generator until it prints "connected"."""

    def count_drops(self) -> dict[str, int]:
        """Return the totals that the gateway reports, by reason."""
        return {}
