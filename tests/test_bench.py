"""The benchmark harness, at a load that every gateway carries."""

import json
from pathlib import Path

import pytest

from bench import runner
from bench.cases import Case
from bench.measurement import Measurement
from bench.summary import compute_ratios
from harness.process import REPOSITORY_DIRECTORY, run_command

BENCH_SCRIPT = REPOSITORY_DIRECTORY / "scripts/bench.sh"


@pytest.mark.acceptance
def test_every_gateway_delivers_verified_packets(tmp_path: Path) -> None:
    network_cases = [f"{name},seconds=1,tunnels=20,packet_rate=2000,rate_count=1"
                     for name in ("mixed", "bulk", "mixed_dpdk", "mixed_strongswan")]
    memory_case = "mixed_dpdk_memory,seconds=1,tunnels=20"
    path = tmp_path / "summary.json"
    run_command([BENCH_SCRIPT, "--summary", path, *network_cases, memory_case], timeout=600)

    summary = json.loads(path.read_text())
    for name in network_cases:
        [run] = summary["cases"][name]["runs"]
        assert run["loss_ratio"] == 0 and run["packets_per_second"] > 0, name
        assert run["cores"]["softirq"] > 0, name
    assert summary["cases"][memory_case]["packets_per_cpu_second"]["median"] > 0
    assert all(time > 0 for time in summary["roofline_ns"].values())


def test_run_that_misses_a_condition_counts_as_zero() -> None:
    def make_run(packets_per_second: int, *conditions: str) -> Measurement:
        return Measurement(packets_per_second, {"node": 1, "softirq": 1},
                           {"unmet_efficiency_conditions": conditions})

    ratios = compute_ratios({"mixed": [make_run(200), make_run(300), make_run(900, "loss")],
                             "mixed_dpdk": [make_run(100, "loss")] * 3})
    assert ratios["mixed_vs_dpdk"] == 2
    assert ratios["raw_ratios"]["mixed_vs_dpdk"] == {"median": 3, "min": 2, "max": 9}
    assert ratios["bulk_vs_dpdk"] is None


def test_rate_falls_until_a_run_counts(monkeypatch: pytest.MonkeyPatch) -> None:
    def measure_case(case: Case, *_: object) -> Measurement:
        conditions = ["loss"] if case.packet_rate > 800 else []
        return Measurement(case.packet_rate, {}, {"unmet_efficiency_conditions": conditions})

    monkeypatch.setattr(runner, "measure_case", measure_case)
    run = runner.run_case(Case(packet_rate=1000, rate_count=4), seed=1)
    assert run.packets_per_second == 729
    assert [rejected.packets_per_second for rejected in run.rejected_runs] == [1000, 900, 810]
    last_run = runner.run_case(Case(packet_rate=1000, rate_count=2), seed=1)
    assert last_run.report["unmet_efficiency_conditions"] == ["loss"]


def test_unknown_field_is_refused() -> None:
    result = run_command([BENCH_SCRIPT, "mixed,tunnel=5"], check=False)
    assert result.returncode == 2 and "unknown field 'tunnel'" in result.stderr
