"""Decides whether a run passed, failed, failed as expected, or is void for an external cause."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from acceptance.expected_failures import ExpectedFailure
from acceptance.host_monitor import HostSample
from harness.cluster import Resource

MIN_SENT_RATIO = 0.99
MAX_STOLEN_CORE_COUNT = 0.5
MIN_LOOP_SPEED_RATIO = 2 / 3
SAFETY_FIELDS = ("sequence_reuse_count", "duplicate_delivery_count", "misdelivery_count",
                 "renegotiation_count")


class Verdict(NamedTuple):
    outcome: Literal["pass", "fail", "xfail", "void"]
    reasons: list[str]


def _list_external_causes(report: Resource, host: HostSample, idle_host: HostSample) -> list[str]:
    causes = []
    sent_ratio = report.get("generator_sent_ratio")
    if sent_ratio is not None and sent_ratio < MIN_SENT_RATIO:
        causes.append(f"generator_sent_ratio is {sent_ratio:.4f}")
    if host.stolen_core_count > MAX_STOLEN_CORE_COUNT:
        causes.append(f"the hypervisor stole {host.stolen_core_count:.2f} cores on average")
    if (speed_ratio := idle_host.loop_seconds / host.loop_seconds) <= MIN_LOOP_SPEED_RATIO:
        causes.append(f"a fixed loop ran at {speed_ratio:.0%} of its initial speed")
    return causes


def decide_verdict(exit_status: int, report: Resource, host: HostSample, idle_host: HostSample,
                   expected_failures: Sequence[ExpectedFailure] = ()) -> Verdict:
    """report has some fields of that of ipsecgw-load. No host excuses those in SAFETY_FIELDS."""
    if exit_status == 0:
        return Verdict("pass", [])
    failures = report.get("failures") or [f"exit status {exit_status}"]
    # Any other status means a crash, refused input, or a safety violation in the audit.
    # A failed test's message does not tell whether it checked safety.
    if exit_status != 1 or report.get("is_pytest") or any(map(report.get, SAFETY_FIELDS)):
        return Verdict("fail", failures)
    if causes := _list_external_causes(report, host, idle_host):
        return Verdict("void", causes + failures)
    is_expected = all(any(issue.explains_failure(failure, report) for issue in expected_failures)
                      for failure in failures)
    return Verdict("xfail" if is_expected else "fail", failures)
