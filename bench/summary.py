"""Reduces the runs to the figures of summary.json."""

import dataclasses
import statistics
from collections.abc import Iterable
from typing import Any

from bench.measurement import UNSATURATED, Measurement

Results = dict[str, list[Measurement]]  # By case, in the order of the runs.

# The case that is judged, and the one with which it is compared.
RATIOS = {
    "mixed_vs_dpdk": ("mixed", "mixed_dpdk"),
    "bulk_vs_dpdk": ("bulk", "bulk_dpdk"),
    "mixed_vs_strongswan": ("mixed", "mixed_strongswan"),
    "one_hop_vs_dpdk": ("one_hop", "mixed_dpdk"),
    "worker_vs_dpdk_memory": ("worker_memory", "mixed_dpdk_memory"),
    "fan_out_ratio": ("fan_out_16", "fan_out_4"),
    **{f"{judged}_vs_{competitor}{suffix}": (f"bypass{suffix}", f"bypass_{competitor}{suffix}")
       for suffix in ("", "_15000") for competitor in ("dpdk", "cpu_crypto")
       for judged in ("bypass", "bypass_node")},
}
REPORT_FIELDS = ("seed", "delivered_gbps", "loss_ratio", "p50_delay_us", "p99_delay_us")
BYPASS_REPORT_FIELDS = ("control_plane_cores", "starved_share")


def describe_range(values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values)
    return {"median": statistics.median(ordered), "min": ordered[0], "max": ordered[-1]}


def describe_run(run: Measurement) -> dict[str, Any]:
    return {"packets_per_cpu_second": run.compute_efficiency(),
            "offered_packets_per_second": run.offered_rate,
            "packets_per_second": run.packets_per_second, **dataclasses.asdict(run.cpu),
            "unmet_conditions": run.unmet_conditions,
            "other_trials": [describe_run(trial) for trial in run.other_trials],
            **{name: run.report.get(name) for name in REPORT_FIELDS},
            **{name: run.report[name] for name in BYPASS_REPORT_FIELDS if name in run.report}}


def compute_ratios(results: Results) -> dict[str, Any]:
    """A run of ipsecgw that misses a condition of the efficiency figure counts as zero.

    The raw ratios disregard the conditions. Only UNSATURATED applies to the second case of a ratio.
    """
    ratios: dict[str, Any] = {**dict.fromkeys(RATIOS), "raw_ratios": {}}
    for name, (case, competitor) in RATIOS.items():
        if case not in results or competitor not in results:
            continue
        omitted_role = "frontend" if name.startswith("bypass_node") else ""
        raw_ratios = [run.compute_efficiency(omitted_role) / competitor_run.compute_efficiency()
                      for run, competitor_run in zip(results[case], results[competitor])]
        ratios["raw_ratios"][name] = describe_range(raw_ratios)
        ratios[name] = statistics.median(
            0 if run.unmet_conditions or UNSATURATED in competitor_run.unmet_conditions else ratio
            for run, competitor_run, ratio in zip(results[case], results[competitor], raw_ratios))
    return ratios


def compute_roofline(results: Results, cipher_nanoseconds: float) -> dict[str, float]:
    """Return the least time for a `mixed` packet to be received, ciphered and sent once."""
    roofline = {"aes_gcm": cipher_nanoseconds}
    if "mixed_dpdk" in results and "mixed_dpdk_memory" in results:
        network_time, memory_time = (
            1e9 / statistics.median(run.compute_efficiency() for run in results[case])
            for case in ("mixed_dpdk", "mixed_dpdk_memory"))
        roofline["edge_hop"] = network_time - memory_time
        roofline["one_hop"] = roofline["edge_hop"] + cipher_nanoseconds
    return roofline


def make_summary(results: Results, cipher_nanoseconds: float) -> dict[str, Any]:
    return {**compute_ratios(results),
            "control_plane_cores": {
                name: describe_range(run.report["control_plane_cores"] for run in results[name])
                for name in ("bypass", "bypass_15000") if name in results},
            "roofline_ns": compute_roofline(results, cipher_nanoseconds),
            "cases": {name: {"packets_per_cpu_second": describe_range(
                                 run.compute_efficiency() for run in runs),
                             "runs": [describe_run(run) for run in runs]}
                      for name, runs in results.items()}}
