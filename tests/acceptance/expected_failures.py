"""The failures that known issues cause in scenarios. Any other or worse one still fails the run."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from harness.cluster import DATA_PATHS, Resource

SLOW_MOVE = "P4 is violated: worst loss 0%,"
SATURATION = "P[45] is violated|delivered_gbps is"


@dataclass(frozen=True)
class ExpectedFailure:
    scenario: str
    data_paths: Sequence[str]
    pattern: str  # Matches the start of an element of the report's `failures`.
    # Bounds on the report's fields, slightly beyond the worst that the issue is known to cause.
    minimums: Mapping[str, float] = field(default_factory=dict)
    maximums: Mapping[str, float] = field(default_factory=dict)

    def explains_failure(self, failure: str, report: Resource) -> bool:
        return (re.match(self.pattern, failure) is not None
                and all(report.get(name) is not None for name in (*self.minimums, *self.maximums))
                and all(report[name] >= bound for name, bound in self.minimums.items())
                and all(report[name] <= bound for name, bound in self.maximums.items()))


EXPECTED_FAILURES = [
    # A packet thread waits over 10 ms for a core. See journal/bugs/slow-moves-on-shared-cores.md.
    ExpectedFailure("chaos", DATA_PATHS, SLOW_MOVE, {"min_move_throughput_ratio": 0.8}),
    ExpectedFailure("full_scale", ["relay"], SLOW_MOVE, {"min_move_throughput_ratio": 0.75}),
    # See journal/bugs/outage-of-healthy-nodes.md.
    ExpectedFailure("full_scale", DATA_PATHS, "interruption_ms of 'kill of the scheduler'",
                    maximums={"max_outage_ms": 3000}),
    # The tunnel saturates its worker. See journal/bugs/single-tunnel-saturates-worker.md.
    ExpectedFailure("single_tunnel", ["direct"], SATURATION, {"delivered_gbps": 8}),
    ExpectedFailure("single_tunnel", ["relay"], SATURATION, {"delivered_gbps": 7}),
    # Admission refuses that one tunnel or its move, and the 200 others carry their traffic.
    ExpectedFailure("calibrated_fast_move", DATA_PATHS,
                    r"(move_count|rekey_count) is 0,|delivered_gbps is 0\.0|events.* failed: "
                    "(the tunnel cannot move: committed_|its triggering event failed)",
                    {"tunnel_count": 200, "delivered_gbps": 0.015}),
    # The kernel's links refuse that one tunnel. See journal/capacity-calibration.md.
    ExpectedFailure("large_tunnel", ["direct"],
                    r"tunnel_count is 2000,|move_count is 0,|delivered_gbps is 0\.0",
                    {"min_committed_delivery_ratio": 0.999, "delivered_gbps": 0.03},
                    {"refused_tunnel_count": 1}),
    # It is at the limit of a worker, so the calibration of each start decides.
    ExpectedFailure("gigabit_tunnel", ["direct"],
                    r"no packet was delivered|(failed_over_)?tunnel_count is 0,|"
                    r"min_committed_delivery_ratio is null|delivered_gbps is 0,",
                    {"refused_tunnel_count": 1}),
    # Some tunnels have no new standby yet. See journal/bugs/node-death-after-a-zone.md.
    ExpectedFailure("zone_loss", DATA_PATHS, "P[35] is violated|non_fault_lost_packet_count is",
                    {"min_committed_delivery_ratio": 0.96},
                    {"max_outage_ms": 9500, "non_fault_lost_packet_count": 200}),
]


def list_expected_failures(scenario: str, data_path: str) -> list[ExpectedFailure]:
    return [failure for failure in EXPECTED_FAILURES
            if failure.scenario == scenario and data_path in failure.data_paths]
