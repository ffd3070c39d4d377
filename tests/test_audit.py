"""A short audit of a real cluster. `make acceptance` runs the whole one, with its time limits."""

import sys
from pathlib import Path

import pytest

from harness.cluster import default_options, format_options
from harness.process import IN_NEW_SESSION, REPOSITORY_DIRECTORY, run_command


@pytest.mark.failure_detection
def test_short_audit_finds_no_violation(tmp_path: Path, data_path: str) -> None:
    result = run_command(
        [*IN_NEW_SESSION, "env", "-C", REPOSITORY_DIRECTORY / "tests", sys.executable, "-B", "-m",
         "audit", "local", "--untimed", "--static-only", "--single-episodes", 4,
         "--overlapping-episodes", 1, "--output-dir", tmp_path, "--", "--data-path", data_path,
         *format_options(default_options)], timeout=900)
    assert "Every promise held." in result.stdout
