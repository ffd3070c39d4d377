"""The store's records, history and file do not grow while tunnels rekey."""

import base64
import itertools
import json
from collections.abc import Iterator
from pathlib import Path
from statistics import median
from typing import NamedTuple

from harness.cluster import Cluster, Resource, scrape_metrics
from harness.process import run_in_background, wait_until
from harness.store import (STORE_MEMBERS, kill_processes, make_etcdctl_command,
                           run_attached_scenario, serve_members, wait_for_voters)

SCENARIO = """
duration: 10m
peers: [{name: frequent, child_lifetime: 2s}]
groups: [{name: offices, count: 200, peer: frequent, committed_rate: 100k}]
"""
# The scenario ends once it has reached both, which takes about 28 s.
MIN_REKEY_COUNT, MIN_COMPACTION_COUNT = 3000, 15
WINDOW_COUNT = 9  # Of the writes. Each has about 1.7 rekeys of each tunnel.


class Sample(NamedTuple):
    compaction_count: float
    compacted_revision: float
    revision: float
    written_size: float
    file_size: float


class Write(NamedTuple):
    revision: int
    key: bytes
    size: int  # Of the key and the value. Zero for a deletion.


def read_sample(member: Resource) -> Sample:
    metrics = scrape_metrics(member)
    return Sample(metrics["etcd_debugging_mvcc_db_compaction_total_duration_milliseconds_count"],
                  metrics["etcd_debugging_mvcc_compact_revision"],
                  metrics["etcd_debugging_mvcc_current_revision"],
                  metrics["etcd_debugging_mvcc_total_put_size_in_bytes"],
                  metrics["etcd_mvcc_db_total_size_in_bytes"])


def count_rekeys(processes: dict[str, Resource]) -> float:
    return sum(scrape_metrics(process).get('ipsecgw_ike_events_total{kind="child_rekeyed"}', 0)
               for process in processes.values() if process["role"] == "controller")


def read_writes(watch_log_path: Path) -> Iterator[Write]:
    """Yield every write before the first deletion of a tunnel, which ends the scenario."""
    for line in watch_log_path.read_text().splitlines():
        for event in json.loads(line)["Events"]:
            key, value = (base64.b64decode(event["kv"].get(name, "")) for name in ("key", "value"))
            is_deletion = "type" in event
            if is_deletion and key.startswith(b"ipsecgw/tunnels/"):
                return
            yield Write(event["kv"]["mod_revision"], key, 0 if is_deletion else len(key + value))


def get_minimum_sizes(writes: list[Write], begin: int, end: int) -> dict[bytes, int]:
    """Return each record's smallest size during writes[begin:end].

    A session swings between 1.6 and 3 kB in each rekey, so its size at one time depends on the
    phase of the rekeys. Its minimum does not.
    """
    sizes = {write.key: write.size for write in writes[:begin]}
    for write in writes[begin:end]:
        sizes[write.key] = min(write.size, sizes.get(write.key, write.size))
    return sizes


def get_total_size(sizes: dict[bytes, int]) -> float:
    return sum(sizes.values())


def get_median_session_size(sizes: dict[bytes, int]) -> float:
    return median(size for key, size in sizes.items() if key.startswith(b"ipsecgw/sessions/"))


def check_record_sizes(writes: list[Write], first_revision: float) -> None:
    """Require that the records do not grow during the writes after first_revision."""
    first_index = sum(write.revision <= first_revision for write in writes)
    bounds = [first_index + (len(writes) - first_index) * index // WINDOW_COUNT
              for index in range(WINDOW_COUNT)]
    # A session's minimum includes two lingering SAs. It has fewer in the first window, after a
    # stall of the machine, and in the last window, in which the rekeys stop.
    early_windows = [get_minimum_sizes(writes, *pair) for pair in itertools.pairwise(bounds[1:5])]
    late_window = get_minimum_sizes(writes, bounds[-3], bounds[-1])
    for get_size, max_ratio in ((get_median_session_size, 1.02), (get_total_size, 1.05)):
        assert get_size(late_window) < max_ratio * max(map(get_size, early_windows))


def test_size_stays_flat_under_steady_rekeys(new_cluster: Cluster, tmp_path: Path) -> None:
    samples: list[Sample] = []

    def has_enough_samples() -> bool:
        samples.append(read_sample(processes["store-1"]))
        return (samples[-1].compaction_count - samples[0].compaction_count >= MIN_COMPACTION_COUNT
                and count_rekeys(processes) >= MIN_REKEY_COUNT)

    new_cluster.run_json("cluster up")
    processes = new_cluster.list_processes()
    watch_command = [*make_etcdctl_command(new_cluster), "watch", "--prefix", "", "-w", "json"]
    kill_processes(new_cluster, *STORE_MEMBERS)
    with serve_members(new_cluster, *STORE_MEMBERS, history_retention="1s"):
        wait_for_voters(new_cluster)
        with (run_in_background(watch_command, tmp_path / "watch.log") as watch,
              run_attached_scenario(new_cluster, SCENARIO, interrupts_on_exit=True) as report):
            wait_until(has_enough_samples, "there are enough rekeys and compactions", timeout=300)
            assert watch.poll() is None
    assert report["rekey_count"] >= 1000
    writes = list(read_writes(tmp_path / "watch.log"))
    check_record_sizes(writes, samples[0].revision)
    # Nor does the rate of writes, about 3.7 per rekey. Each batch adds a client record.
    write_count = sum(write.revision > samples[0].revision for write in writes
                      if not write.key.startswith(b"ipsecgw/clients/"))
    assert write_count < 4.5 * report["rekey_count"]

    max_history_size = 0.0  # The most that was written in four compaction periods.
    for before, after in itertools.combinations(samples, 2):
        if after.compaction_count - before.compaction_count >= 4:
            assert after.compacted_revision >= before.revision, "history outlasts 4 compactions"
        else:
            max_history_size = max(max_history_size, after.written_size - before.written_size)

    # The file is a high-water mark of the pages in use, and is 1.1 to 1.2 times this sum.
    live_size = get_total_size({write.key: write.size for write in writes[:len(writes) // 2]})
    assert samples[-1].file_size < 1.5 * (live_size + max_history_size), "pages are not reused"
