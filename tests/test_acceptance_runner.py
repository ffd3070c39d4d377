"""The verdicts and the selection of `make acceptance`."""

import sys
from pathlib import Path

import pytest

from acceptance.__main__ import (PYTHON_MODULE, TESTS_DIRECTORY, Run, execute_run, list_scenarios,
                                 plan_runs)
from acceptance.expected_failures import EXPECTED_FAILURES
from acceptance.host_monitor import HostSample
from acceptance.verdict import SAFETY_FIELDS, decide_verdict
from harness.cluster import DATA_PATHS, Resource
from harness.process import run_command

IDLE_HOST = HostSample(stolen_core_count=0, loop_seconds=2)
CONTENDED_HOST = HostSample(stolen_core_count=9, loop_seconds=9)


@pytest.mark.parametrize("exit_status, report, host, expected_outcome", [
    (0, {}, CONTENDED_HOST, "pass"),
    (1, {"generator_sent_ratio": 0.99}, HostSample(0.5, 2.99), "fail"),
    (1, {"generator_sent_ratio": None}, IDLE_HOST, "fail"),
    (1, {"generator_sent_ratio": 0.989}, IDLE_HOST, "void"),
    (1, {}, HostSample(0.51, 2), "void"),
    (1, {}, HostSample(0, 3), "void"),
    (2, {}, CONTENDED_HOST, "fail"),
    (1, {"is_pytest": True}, CONTENDED_HOST, "fail"),
    *((1, {field: 1}, CONTENDED_HOST, "fail") for field in SAFETY_FIELDS)])
def test_only_external_causes_make_a_run_void(exit_status: int, report: Resource, host: HostSample,
                                              expected_outcome: str) -> None:
    assert decide_verdict(exit_status, report, host, IDLE_HOST).outcome == expected_outcome


SLOW_MOVE = "P4 is violated: worst loss 0%, worst throughput in 100 ms 79%"
INTERRUPTION = "interruption_ms of 'kill of the scheduler' is 2500, but its max_interruption is 0 s"


@pytest.mark.parametrize("path_name, report, expected_outcome", [
    ("relay", {"failures": [SLOW_MOVE]}, "xfail"),
    ("direct", {"failures": [SLOW_MOVE]}, "fail"),
    ("relay", {"failures": [SLOW_MOVE.replace("0%", "0.2%")]}, "fail"),
    ("relay", {"failures": [SLOW_MOVE, "P3 is violated"]}, "fail"),
    ("relay", {"failures": [SLOW_MOVE], "sequence_reuse_count": 1}, "fail"),
    ("relay", {"failures": [SLOW_MOVE], "min_move_throughput_ratio": 0.08}, "fail"),
    ("relay", {"failures": [SLOW_MOVE], "min_move_throughput_ratio": None}, "fail"),
    ("direct", {"failures": [INTERRUPTION], "max_outage_ms": 2500}, "xfail"),
    ("direct", {"failures": [INTERRUPTION], "max_outage_ms": 3001}, "fail"),
    ("relay", {}, "fail")])
def test_only_listed_failures_are_expected(tmp_path: Path, path_name: str, report: Resource,
                                           expected_outcome: str) -> None:
    run = plan_runs("full_scale", tmp_path, [path_name])[0]
    report = {"min_move_throughput_ratio": 0.79, **report}
    verdict = decide_verdict(1, report, IDLE_HOST, IDLE_HOST, run.expected_failures)
    assert verdict.outcome == expected_outcome


def test_expected_failures_name_existing_scenarios() -> None:
    assert {failure.scenario for failure in EXPECTED_FAILURES} <= set(list_scenarios())


def test_scenario_runs_three_times_on_each_path_with_new_seeds(tmp_path: Path) -> None:
    runs = plan_runs("node_death", tmp_path, DATA_PATHS)
    assert [run.command[run.command.index("--data-path") + 1] for run in runs] == (
        3 * ["relay"] + 3 * ["direct"])
    runs += plan_runs("node_death", tmp_path, DATA_PATHS)
    assert len({run.command[run.command.index("--seed") + 1] for run in runs}) == 12


def test_failed_run_keeps_its_output_and_names_its_failures(tmp_path: Path) -> None:
    directory = tmp_path / "run"
    script = """echo progress; echo '{"failures": ["P2"]}' > "$0/report.json"; exit 3"""
    result = execute_run(Run(directory, ["sh", "-c", script, directory]), IDLE_HOST)
    assert (result["outcome"], result["reasons"]) == ("fail", ["P2"])
    assert (directory / "output.txt").read_text() == "progress\n"


def test_failed_module_names_its_assertions(tmp_path: Path) -> None:
    (path := tmp_path / "test_sample.py").write_text("def test_a(): assert False, 'duplicate'")
    command = [*PYTHON_MODULE, "pytest", path, f"--junitxml={tmp_path}/run/junit.xml"]
    # Against this idle host, the fixed loop loses all of its speed.
    result = execute_run(Run(tmp_path / "run", command), HostSample(0, loop_seconds=0))
    assert result["outcome"] == "fail"
    assert result["reasons"] == ["test_a: AssertionError: duplicate"]


def test_unknown_name_is_refused_before_any_run(tmp_path: Path) -> None:
    result = run_command(["env", "-C", TESTS_DIRECTORY, sys.executable, "-B", "-m", "acceptance",
                          "--output-dir", tmp_path, "node_death.yaml", "absent"], check=False)
    assert result.returncode == 2 and "unknown names ['absent']" in result.stderr
    assert "test_operations" in result.stderr and not list(tmp_path.iterdir())
