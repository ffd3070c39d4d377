"""Scenarios that violate P5, in some runs or in all."""

import json
from pathlib import Path

import pytest

from harness.process import BINARY_DIRECTORY, IN_NEW_SESSION, REPOSITORY_DIRECTORY, run_command

pytestmark = pytest.mark.acceptance


def run_scenario(name: str, data_path: str, directory: Path) -> dict[str, float]:
    path = directory / "report.json"
    run_command([*IN_NEW_SESSION, BINARY_DIRECTORY / "ipsecgw-load", "run",
                 REPOSITORY_DIRECTORY / "scenarios" / f"{name}.yaml", "--data-path", data_path,
                 "--report", path, "--log-dir", directory / "logs"], check=False, timeout=300)
    report: dict[str, float] = json.loads(path.read_text())
    return report


@pytest.mark.xfail(reason="one of seven runs delivered 98.8%", raises=AssertionError, strict=False)
def test_flood_on_the_direct_path_takes_no_committed_packets(tmp_path: Path) -> None:
    report = run_scenario("noisy_neighbor", "direct", tmp_path)
    assert report["min_committed_delivery_ratio"] >= 0.999


@pytest.mark.xfail(reason="the relay must read a flood to drop it", raises=AssertionError,
                   strict=True)
def test_flood_on_the_relay_takes_no_committed_packets(tmp_path: Path) -> None:
    report = run_scenario("noisy_neighbor", "relay", tmp_path)
    assert report["min_committed_delivery_ratio"] >= 0.999


@pytest.mark.xfail(reason="a full relay is near saturation", raises=AssertionError, strict=False)
def test_full_relay_builds_no_queue(tmp_path: Path) -> None:
    assert run_scenario("frontend_loss", "relay", tmp_path)["p99_delay_us"] <= 50_000
