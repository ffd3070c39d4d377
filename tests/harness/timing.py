"""Wall-clock limits, which hold only on a host with idle cores. See the fixture `timing`."""

from dataclasses import dataclass

from harness.process import TIMEOUT_SECONDS

OUTAGE_LIMIT_SECONDS = 3.0


@dataclass(frozen=True)
class Timing:
    has_limits: bool

    def check_outage(self, outage_seconds: float) -> None:
        print(f"{outage_seconds=:.3f}")
        assert outage_seconds < self.get_timeout(OUTAGE_LIMIT_SECONDS)

    def get_timeout(self, limit_seconds: float) -> float:
        """Without limits, return a timeout that only a hang exceeds."""
        return limit_seconds if self.has_limits else limit_seconds + TIMEOUT_SECONDS

    def get_arguments(self) -> list[str]:
        """Return the arguments for ipsecgw-load or the audit."""
        return [] if self.has_limits else ["--untimed"]
