"""Runs cases alternately, and prints each result."""

import argparse
import json
import secrets
import signal
from pathlib import Path

from bench.cases import STANDARD_CASES, parse_case
from bench.measurement import Measurement
from bench.roofline import measure_stage_nanoseconds
from bench.runner import run_case
from bench.summary import Results, make_summary


def format_measurement(name: str, measurement: Measurement) -> str:
    cores = ", ".join(f"{role} {count:.2f}" for role, count in measurement.cores.items())
    text = (f"{name}: {measurement.compute_efficiency():,.0f} packets per CPU-second at "
            f"{measurement.packets_per_second / 1000:,.0f} kpps; cores: {cores}")
    if report := measurement.report:
        text += (f"; loss {report['loss_ratio']:.3%}; p50 {report['p50_delay_us']} us, "
                 f"p99 {report['p99_delay_us']} us; steal {measurement.stolen_cores:.2f}")
        if not report["is_valid"]:
            text += f"; invalid: {report['failures'][0]}"
        if drops := report["diagnostics"]["gateway_drops"]:
            text += f"; drops: {drops}"
    return text


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench.sh", description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(STANDARD_CASES),
                        metavar="CASE[,FIELD=VALUE...]",
                        help="cases and fields of bench/cases.py (default: the standard cases)")
    parser.add_argument("--runs", type=int, default=1, help="runs of each case (default: 1)")
    parser.add_argument("--profile", type=Path, metavar="FILE",
                        help="record one second of the gateway with perf")
    parser.add_argument("--summary", type=Path, metavar="FILE",
                        help="also measure the roofline, and write all figures as JSON")
    arguments = parser.parse_args()
    try:
        cases = {name: parse_case(name) for name in arguments.cases}
    except ValueError as error:
        parser.error(str(error))

    # Like SIGINT, SIGTERM then unwinds the stack, which stops the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results: Results = {name: [] for name in cases}
    for _ in range(arguments.runs):
        seed = secrets.randbits(32)
        for name, case in cases.items():
            result = run_case(case, seed, arguments.profile)
            results[name].append(result)
            for run in (*result.rejected_runs, result):
                print(format_measurement(name, run), flush=True)
    if arguments.summary:
        summary = make_summary(results, measure_stage_nanoseconds())
        arguments.summary.write_text(json.dumps(summary, indent=2) + "\n")


if __name__ == "__main__":
    main()
