"""Runs the scenarios, the tests marked `acceptance` and the audit. No run is repeated."""

import argparse
import collections
import json
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import yaml
from typing import NamedTuple
from xml.etree import ElementTree

from acceptance.expected_failures import ExpectedFailure, list_expected_failures
from acceptance.host_monitor import HostSample, monitor_host
from acceptance.verdict import decide_verdict
from harness.cluster import ALL_DATA_PATHS, DATA_PATHS, Resource
from harness.process import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, run_command

RUN_COUNT = 3  # Of each scenario and test module.
# They set `data_path: direct` only because the relay cannot pass them.
DIRECT_SCENARIOS_FOR_DPDK = ("noisy_neighbor",)
AUDIT_FAULTS = ("processes", "outages")
SCENARIO_DIRECTORY = REPOSITORY_DIRECTORY / "scenarios"
TESTS_DIRECTORY = REPOSITORY_DIRECTORY / "tests"
PYTHON_MODULE = [sys.executable, "-B", "-m"]
PYTEST = [*PYTHON_MODULE, "pytest", "-m", "acceptance"]


class Run(NamedTuple):
    directory: Path
    command: Sequence[object]
    expected_failures: Sequence[ExpectedFailure] = ()


def list_scenarios() -> list[str]:
    return sorted(path.stem for path in SCENARIO_DIRECTORY.glob("*.yaml"))


def list_test_modules() -> list[str]:
    lines = run_command([*PYTEST, "--collect-only", "--quiet", TESTS_DIRECTORY]).stdout.splitlines()
    return sorted({Path(line.partition("::")[0]).stem for line in lines if ".py::" in line})


def plan_runs(name: str, output_directory: Path, data_paths: Sequence[str]) -> list[Run]:
    if name == "audit":
        directories = {(faults, path): output_directory / f"audit-{faults}-{path}"
                       for faults in AUDIT_FAULTS for path in data_paths}
        return [Run(directory, [*PYTHON_MODULE, "audit", "local", "--faults", faults,
                                "--output-dir", directory, "--", "--data-path", data_path])
                for (faults, data_path), directory in directories.items()]
    runs = []
    if name not in list_scenarios():
        for index in range(RUN_COUNT):
            directory = output_directory / f"{name}-{index + 1}"
            runs.append(Run(directory, [
                *PYTEST, TESTS_DIRECTORY / f"{name}.py", "--verbose", "-rP",
                f"--basetemp={directory}/tmp", f"--junitxml={directory}/junit.xml",
                *(f"--data-path={data_path}" for data_path in data_paths)]))
        return runs
    cluster = yaml.safe_load((SCENARIO_DIRECTORY / f"{name}.yaml").read_text()).get("cluster", {})
    for data_path in data_paths:
        if (cluster.get("data_path", data_path) != data_path
                and not (data_path == "dpdk" and name in DIRECT_SCENARIOS_FOR_DPDK)):
            continue
        for seed in random.sample(range(2**32), RUN_COUNT):
            directory = output_directory / f"{name}-{data_path}-{seed}"
            runs.append(Run(directory, [
                BINARY_DIRECTORY / "ipsecgw-load", "run", SCENARIO_DIRECTORY / f"{name}.yaml",
                "--data-path", data_path, "--seed", seed, "--report", directory / "report.json",
                "--html", directory / "report.html", "--log-dir", directory / "logs"],
                list_expected_failures(name, data_path)))
    return runs


def read_report(directory: Path) -> Resource:
    """Return the failures of pytest, the report of ipsecgw-load, or {}."""
    if (path := directory / "junit.xml").exists():
        return {"is_pytest": True,
                "failures": [f"{case.get('name')}: {result.get('message')}".partition("\n")[0]
                             for case in ElementTree.parse(path).iter("testcase")
                             for result in case if result.tag in ("failure", "error")]}
    path = directory / "report.json"
    report: Resource = json.loads(path.read_text() or "{}") if path.exists() else {}
    return report


def execute_run(run: Run, idle_host: HostSample) -> Resource:
    """Print the verdict, and return the run's element of summary.json."""
    run.directory.mkdir()
    print(f"{run.directory.name:<40}", end="", flush=True)
    start_time = time.monotonic()
    with ((run.directory / "output.txt").open("wb") as log,
          subprocess.Popen(list(map(str, run.command)), cwd=TESTS_DIRECTORY,
                           stdin=subprocess.DEVNULL, stdout=log, stderr=log) as process):
        exit_status, host = monitor_host(process.wait)
    seconds = round(time.monotonic() - start_time)
    verdict = decide_verdict(exit_status, read_report(run.directory), host, idle_host,
                             run.expected_failures)
    print(f"{verdict.outcome} {seconds:>5} s", *verdict.reasons, sep="\n    ", flush=True)
    return {"name": run.directory.name, **verdict._asdict(), "seconds": seconds,
            "stolen_core_count": host.stolen_core_count,
            "loop_speed_ratio": idle_host.loop_seconds / host.loop_seconds}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="acceptance", description=__doc__)
    parser.add_argument("names", nargs="*", type=lambda text: Path(text).stem.lower(),
                        help="scenarios, test modules or `audit` (default: all)")
    parser.add_argument("--data-path", type=str.lower, choices=ALL_DATA_PATHS,
                        help="(default: relay and direct)")
    parser.add_argument("--output-dir", type=Path,
                        default=REPOSITORY_DIRECTORY / "build/acceptance",
                        help="gets a new subdirectory with reports and logs (default: %(default)s)")
    arguments = parser.parse_args()
    known_names = [*list_scenarios(), *list_test_modules(), "audit"]
    if unknown_names := [name for name in arguments.names if name not in known_names]:
        parser.error(f"unknown names {unknown_names}, expected some of: {' '.join(known_names)}")
    arguments.names = list(dict.fromkeys(arguments.names)) or known_names
    return arguments


def main() -> int:
    arguments = parse_arguments()
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    output_directory = Path(tempfile.mkdtemp(prefix=time.strftime("%Y%m%d-%H%M%S-"),
                                             dir=arguments.output_dir.resolve()))
    output_directory.chmod(0o755)  # `make` starts this program through sudo.
    print(f"Reports and logs: {output_directory}", flush=True)
    _, idle_host = monitor_host(lambda: time.sleep(2))
    data_paths = [arguments.data_path] if arguments.data_path else DATA_PATHS
    results = []
    for name in arguments.names:
        for run in plan_runs(name, output_directory, data_paths):
            results.append(execute_run(run, idle_host))
            (output_directory / "summary.json").write_text(json.dumps(results, indent=2) + "\n")
    counts = collections.Counter(result["outcome"] for result in results)
    print(f"{counts['pass']} passed, {counts['fail']} failed, "
          f"{counts['xfail']} failed as expected, {counts['void']} void")
    return 1 if counts["fail"] or counts["void"] else 0


if __name__ == "__main__":
    sys.exit(main())
