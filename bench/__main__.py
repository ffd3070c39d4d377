"""Runs cases alternately, and prints each result."""

import argparse
import json
import secrets
import signal
from dataclasses import replace
from pathlib import Path

from bench.cases import STANDARD_CASES, Case, parse_case
from bench.measurement import Measurement
from bench.microbenchmarks import measure_cipher_nanoseconds
from bench.runner import run_case
from bench.summary import RATIOS, Results, compute_ratios, make_summary


def format_bypass_measurement(measurement: Measurement) -> str:
    rate, report = max(measurement.packets_per_second, 1), measurement.report
    cores = measurement.cpu.cores
    times = ", ".join(f"{role} {1e9 * count / rate:.0f}" for role, count in cores.items())
    return (f"{1e9 * sum(cores.values()) / rate:.0f} ns per packet at {rate / 1000:,.0f} kpps "
            f"({times}); loss {report['loss_ratio']:.3%}, p50 {report['p50_delay_us']} us, "
            f"p99 {report['p99_delay_us']} us; ingress empty {report['starved_share']:.1%}, "
            f"control plane {report['control_plane_cores']:.2f} cores, "
            f"stolen {measurement.cpu.stolen_cores:.2f}"
            + (f"; drops: {report['gateway_drops']}" if report["gateway_drops"] else ""))


def format_kernel_measurement(measurement: Measurement) -> str:
    rate, cpu = max(measurement.packets_per_second, 1), measurement.cpu
    times = ", ".join(f"{role} {1e6 * count / rate:.2f}" for role, count in cpu.cores.items())
    text = (f"{1e6 * sum(cpu.cores.values()) / rate:.2f} us per packet at {rate / 1000:,.0f} kpps "
            f"({times})")
    if report := measurement.report:
        text += (f"; offered {measurement.offered_rate / 1000:,.0f} kpps, "
                 f"loss {report['loss_ratio']:.3%}, p50 {report['p50_delay_us']} us, "
                 f"p99 {report['p99_delay_us']} us; cores stolen {cpu.stolen_cores:.2f}, "
                 f"unattributed {cpu.unattributed_cores:.2f}")
        if drops := report["diagnostics"]["gateway_drops"]:
            text += f"; drops: {drops}"
        if not report["is_valid"]:
            text += f"; {report['failures'][0]}"
    return text


def format_measurement(measurement: Measurement) -> str:
    text = (format_bypass_measurement(measurement) if "starved_share" in measurement.report
            else format_kernel_measurement(measurement))
    if measurement.unmet_conditions:
        text += f"; unmet: {', '.join(measurement.unmet_conditions)}"
    return text


def print_trial(trial: Measurement) -> None:
    print(f"  trial: {format_measurement(trial)}", flush=True)


def parse_cases(names: list[str]) -> dict[str, Case]:
    cases: dict[str, Case] = {}
    for name in names:
        case = parse_case(name)
        if case.load_of and case.load_of not in cases:
            raise ValueError(f"{name}: load_of needs the case {case.load_of!r} before it")
        cases[name] = case
    return cases


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench.sh", description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(STANDARD_CASES),
                        metavar="CASE[,FIELD=VALUE...]",
                        help="cases and fields of bench/cases.py (default: the standard cases)")
    parser.add_argument("--runs", type=int, default=1, help="runs of each case (default: 1)")
    parser.add_argument("--bypass-runs", type=int, metavar="RUNS",
                        help="runs of each case on memif links (default: as --runs)")
    parser.add_argument("--profile", type=Path, metavar="FILE",
                        help="record the last trial with perf")
    parser.add_argument("--summary", type=Path, metavar="FILE",
                        help="also measure the roofline, and write all figures as JSON")
    arguments = parser.parse_args()
    try:
        cases = parse_cases(arguments.cases)
    except ValueError as error:
        parser.error(str(error))

    # Like SIGINT, SIGTERM then unwinds the stack, which stops the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results: Results = {name: [] for name in cases}
    bypass_run_count = arguments.bypass_runs or arguments.runs
    for run_index in range(max(arguments.runs, bypass_run_count)):
        seed = secrets.randbits(32)
        for name, case in cases.items():
            if run_index >= (bypass_run_count if case.uses_memif() else arguments.runs):
                continue
            if case.load_of:
                load = results[case.load_of][-1].offered_rate
                case = replace(case, packet_rate=load * case.load_percent // 100)
            result = run_case(case, seed, print_trial, arguments.profile)
            results[name].append(result)
            print(f"{name}: {format_measurement(result)}", flush=True)
    ratios = compute_ratios(results)
    for name in filter(lambda name: ratios[name] is not None, RATIOS):
        print(f"{name}: {ratios[name]:.2f}")
    if arguments.summary:
        summary = make_summary(results, measure_cipher_nanoseconds())
        arguments.summary.parent.mkdir(parents=True, exist_ok=True)
        arguments.summary.write_text(json.dumps(summary, indent=2) + "\n")


if __name__ == "__main__":
    main()
