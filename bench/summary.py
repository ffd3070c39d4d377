"""Reduces the runs to the figures of summary.json."""

import statistics
from collections.abc import Iterable
from typing import Any

from bench.measurement import Measurement

Results = dict[str, list[Measurement]]  # By case, in the order of the runs.

# The case of ipsecgw, the role whose CPU time counts (None for all), and the competitor.
RATIOS = {
    "mixed_vs_dpdk": ("mixed", None, "mixed_dpdk"),
    "bulk_vs_dpdk": ("bulk", None, "bulk_dpdk"),
    "mixed_vs_strongswan": ("mixed", None, "mixed_strongswan"),
    "node_vs_dpdk_memory": ("node", "node", "mixed_dpdk_memory"),
}
REPORT_FIELDS = ("seed", "delivered_gbps", "loss_ratio", "p50_delay_us", "p99_delay_us",
                 "unmet_efficiency_conditions")


def describe_range(values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values)
    return {"median": statistics.median(ordered), "min": ordered[0], "max": ordered[-1]}


def describe_run(run: Measurement) -> dict[str, Any]:
    return {"packets_per_cpu_second": run.compute_efficiency(),
            "packets_per_second": run.packets_per_second, "cores": run.cores,
            "stolen_cores": run.stolen_cores,
            "rejected_runs": [describe_run(rejected_run) for rejected_run in run.rejected_runs],
            **{name: run.report.get(name) for name in REPORT_FIELDS}}


def compute_ratios(results: Results) -> dict[str, Any]:
    """A run of ipsecgw that misses a condition of the efficiency figure counts as zero.

    The raw ratios disregard the conditions, which never apply to a competitor.
    """
    ratios: dict[str, Any] = {**dict.fromkeys(RATIOS), "raw_ratios": {}}
    for name, (case, role, competitor) in RATIOS.items():
        if case not in results or competitor not in results:
            continue
        raw_ratios = [run.compute_efficiency(role) / competitor_run.compute_efficiency()
                      for run, competitor_run in zip(results[case], results[competitor])]
        ratios["raw_ratios"][name] = describe_range(raw_ratios)
        ratios[name] = statistics.median(0 if run.report["unmet_efficiency_conditions"] else ratio
                                         for run, ratio in zip(results[case], raw_ratios))
    return ratios


def compute_roofline(results: Results, stages: dict[str, float]) -> dict[str, float]:
    roofline = {**stages, "node": stages["aes_gcm"] + stages["link_hop"]}
    if "mixed_dpdk" in results and "mixed_dpdk_memory" in results:
        network_time, memory_time = (
            1e9 / statistics.median(run.compute_efficiency() for run in results[case])
            for case in ("mixed_dpdk", "mixed_dpdk_memory"))
        roofline["edge_hop"] = network_time - memory_time
        roofline["gateway"] = roofline["edge_hop"] + stages["link_hop"] + roofline["node"]
    return roofline


def make_summary(results: Results, stage_nanoseconds: dict[str, float]) -> dict[str, Any]:
    return {**compute_ratios(results),
            "roofline_ns": compute_roofline(results, stage_nanoseconds),
            "cases": {name: {"packets_per_cpu_second": describe_range(
                                 run.compute_efficiency() for run in runs),
                             "runs": [describe_run(run) for run in runs]}
                      for name, runs in results.items()}}
