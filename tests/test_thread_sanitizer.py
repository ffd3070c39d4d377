"""Every role runs under ThreadSanitizer, with traffic, moves, rekeys and a failover."""

from pathlib import Path

from harness.cluster import manage_cluster
from harness.process import BINARY_DIRECTORY, IN_NEW_SESSION, REPOSITORY_DIRECTORY, run_command
from harness.timing import Timing

SUPPRESSIONS_PATH = REPOSITORY_DIRECTORY / "tests/thread_sanitizer.supp"
SCENARIO = """
duration: 6s
groups: [{name: offices, count: 12, committed_rate: 500k, traffic: {packet_rate: 600}}]
events:
  - {at: 1s, action: move, with_rekey: true}
  - {after: move, delay: 1500ms, action: kill, select: busiest}
minimums: {move_count: 12, rekey_count: 12, failed_over_tunnel_count: 1}
"""


def test_cluster_has_no_data_race(tmp_path: Path, timing: Timing) -> None:
    scenario_path = tmp_path / "scenario.yaml"
    scenario_path.write_text(SCENARIO)
    options = f"TSAN_OPTIONS=log_path={tmp_path}/race suppressions={SUPPRESSIONS_PATH}"

    with manage_cluster(tmp_path / "cluster", ["env", options],
                        REPOSITORY_DIRECTORY / "build/tsan/bin/ipsecgw") as cluster:
        cluster.run_json("cluster up", nodes=4, controllers=2, frontends=2, workers=2)
        run_command([*IN_NEW_SESSION, BINARY_DIRECTORY / "ipsecgw-load", "run", scenario_path,
                     "--state-dir", cluster.state_directory, *timing.get_arguments()])

    reports = "".join(path.read_text() for path in tmp_path.glob("race.*"))
    assert not reports, reports
