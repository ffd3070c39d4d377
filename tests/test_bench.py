"""The benchmark harness, at a load that every gateway carries."""

import json
import re
from pathlib import Path

import pytest

from bench.accounting import CpuUsage, FrameCounts, find_misplaced_work
from bench.bypass.measurement import Trial, measure_trials, summarize_trials
from bench.load_search import LoadSearch
from bench.measurement import Measurement
from bench.summary import compute_ratios
from harness.process import REPOSITORY_DIRECTORY, run_command

BENCH_SCRIPT = REPOSITORY_DIRECTORY / "scripts/bench.sh"
SMALL_BYPASS_FIELDS = "tunnels=20,packets=200000,trials=1"


@pytest.mark.acceptance
def test_every_gateway_delivers_verified_packets(tmp_path: Path) -> None:
    network_cases = [f"{name},seconds=1,tunnels=20,packet_rate=2000,search=none"
                     for name in ("mixed", "bulk", "one_hop", "relay", "mixed_dpdk",
                                  "mixed_strongswan")]
    memory_case = "mixed_dpdk_memory,seconds=1,tunnels=20"
    path = tmp_path / "summary.json"
    run_command([BENCH_SCRIPT, "--summary", path, *network_cases, memory_case], timeout=600)

    summary = json.loads(path.read_text())
    for name in network_cases:
        [run] = summary["cases"][name]["runs"]
        assert run["loss_ratio"] == 0 and run["packets_per_second"] > 0, name
        assert run["cores"]["napi"] > 0, name
    assert summary["cases"][memory_case]["packets_per_cpu_second"]["median"] > 0
    assert all(time > 0 for time in summary["roofline_ns"].values())


@pytest.mark.acceptance
def test_every_gateway_on_memif_delivers_verified_packets(tmp_path: Path) -> None:
    cases = [f"{name},{SMALL_BYPASS_FIELDS}"
             for name in ("bypass", "bypass_dpdk", "bypass_cpu_crypto")]
    path = tmp_path / "summary.json"
    run_command([BENCH_SCRIPT, "--summary", path, *cases], timeout=900)

    summary = json.loads(path.read_text())
    for name in cases:
        [run] = summary["cases"][name]["runs"]
        assert run["packets_per_second"] > 0 and run["loss_ratio"] < 0.001, name
    [run] = summary["cases"][cases[0]]["runs"]
    assert run["unmet_conditions"] == [] and run["control_plane_cores"] > 0
    assert sorted(run["cores"]) == ["frontend", "witnesses", "worker"]


@pytest.mark.acceptance
def test_falsified_output_fails_a_run_on_memif() -> None:
    result = run_command([BENCH_SCRIPT, f"bypass,{SMALL_BYPASS_FIELDS},tamper=1"], check=False,
                         timeout=300)
    assert result.returncode == 1
    match = re.search(r"'sequence_reuse_count': 1, 'duplicate_delivery_count': 2, "
                      r"'misdelivery_count': 2}, with a loss of ([\d.]+)%", result.stderr)
    # The falsification drops 0.1%. The gateway's own loss must be under 0.1%, as in the test above.
    assert match and 0.1 <= float(match[1]) < 0.2, result.stderr


def make_trial(cpu_seconds: list[float], **fields: object) -> Trial:
    return {"window_seconds": 2, "starved_seconds": 0.125, "cpu_seconds": cpu_seconds,
            "arrived_packet_count": 60_000, "sent_packet_count": 100_000, "lost_packet_count": 10,
            "duplicate_delivery_count": 0, "sequence_reuse_count": 0, "misdelivery_count": 0,
            "starved_tunnel_count": 0, "p50_delay_us": 1, "p99_delay_us": 2, "gateway_drops": {},
            "stolen_cores": 0, **fields}


def test_bypass_ratios_count_their_roles_and_spare_the_competitor_its_empty_polls() -> None:
    run = summarize_trials([make_trial([0.5, 0.25, 0.25, 0.5, 0.25, 0.25])],
                           ["worker", "witnesses", "witnesses", "frontend", "controller", "store"])
    competitor_run = summarize_trials([make_trial([1.6])], ["ipsec-secgw"])
    ratios = compute_ratios({"bypass": [run], "bypass_dpdk": [competitor_run]})
    assert (ratios["bypass_vs_dpdk"], ratios["bypass_node_vs_dpdk"]) == pytest.approx((1, 1.5))
    assert run.report["control_plane_cores"] == 0.25


@pytest.mark.parametrize(("starved_trial_count", "expected_ratio"), [(2, 1.875), (99, 0)])
def test_competitor_that_is_not_saturated_is_repeated_or_voids_its_pair(
        starved_trial_count: int, expected_ratio: float) -> None:
    trials = iter([make_trial([9], starved_seconds=0.5)] * starved_trial_count + [make_trial([2])])
    competitor_run = measure_trials(lambda: next(trials), ["ipsec-secgw"], 1, lambda _: None)
    ratios = compute_ratios({"bypass": [summarize_trials([make_trial([1])], ["worker"])],
                             "bypass_dpdk": [competitor_run]})
    assert ratios["bypass_vs_dpdk"] == pytest.approx(expected_ratio)


@pytest.mark.parametrize("fields", [{"lost_packet_count": 11}, {"starved_tunnel_count": 1},
                                    {"tunnel_nodes": ["node-m2", "node-m3"]}])
def test_bypass_run_that_misses_a_condition_does_not_count(fields: dict[str, object]) -> None:
    assert summarize_trials([make_trial([1], **fields)], ["worker"]).unmet_conditions


def test_run_that_misses_a_condition_counts_as_zero() -> None:
    def make_run(packets_per_second: int, *conditions: str) -> Measurement:
        return Measurement(packets_per_second, CpuUsage({"node": 1, "napi": 1}),
                           unmet_conditions=list(conditions))

    ratios = compute_ratios({"mixed": [make_run(200), make_run(300), make_run(900, "loss")],
                             "mixed_dpdk": [make_run(100, "loss")] * 3})
    assert ratios["mixed_vs_dpdk"] == 2
    assert ratios["raw_ratios"]["mixed_vs_dpdk"] == {"median": 3, "min": 2, "max": 9}
    assert ratios["bulk_vs_dpdk"] is None


def make_search(capacity: int, max_counted_rate: float, stalled_trial_count: int = 0) -> LoadSearch:
    stolen_cores = iter([2] * stalled_trial_count)

    def run_trial(rate: int, seconds: float) -> Measurement:
        cpu = CpuUsage({"node": 1}, next(stolen_cores, 0))
        report = {"seconds": seconds, "is_valid": True, "p50_delay_us": 900,
                  "loss_ratio": max(0, 1 - capacity / rate)}
        return Measurement(min(rate, capacity), cpu, rate, report,
                           ["delay"] if rate > max_counted_rate or cpu.stolen_cores else [])

    return LoadSearch(run_trial, seconds=3)


@pytest.mark.parametrize("capacity", [3000, 250_000, 9_000_000])
def test_search_finds_highest_counted_load_of_any_machine(capacity: int) -> None:
    search = make_search(capacity, max_counted_rate=0.6 * capacity)
    run = search.find_highest_counted_load(200_000)
    assert 0.54 * capacity <= run.offered_rate <= 0.6 * capacity
    assert run.report["seconds"] == 3 and not run.unmet_conditions
    assert capacity in [trial.packets_per_second for trial in run.other_trials]


def test_search_reports_that_no_load_counts() -> None:
    assert make_search(1000, 0).lower_until_counted(1000).unmet_conditions == ["delay"]


def test_search_repeats_a_few_void_trials() -> None:
    run = make_search(1000, 1000, stalled_trial_count=3).lower_until_counted(1000)
    assert run.offered_rate == 1000 and len(run.other_trials) == 4
    assert make_search(1000, 1000, stalled_trial_count=99).lower_until_counted(900).unmet_conditions


def test_competitor_is_measured_at_saturation_whatever_its_delay() -> None:
    search = make_search(700_000, 0)
    run = search.find_best_efficiency(2000)
    assert run.packets_per_second == 700_000


def test_second_case_of_a_ratio_repeats_void_trials() -> None:
    run = make_search(1000, 1000, stalled_trial_count=2).measure_load(900)
    assert run.cpu.stolen_cores == 0 and len(run.other_trials) == 2


def test_receive_work_on_wrong_side_is_found() -> None:
    begin = FrameCounts(0, 0, 0)
    assert find_misplaced_work(begin, FrameCounts(1000, 1000, 1005)) == []
    [message] = find_misplaced_work(begin, FrameCounts(1000, 1000, 1100))
    assert "100 frames" in message and "uncounted cores" in message
    # Without any NAPI thread the two sides exchange their work, and their totals still agree.
    assert len(find_misplaced_work(begin, FrameCounts(1000, 0, 1000))) == 2


def test_unknown_field_is_refused() -> None:
    result = run_command([BENCH_SCRIPT, "mixed,tunnel=5"], check=False)
    assert result.returncode == 2 and "unknown field 'tunnel'" in result.stderr
