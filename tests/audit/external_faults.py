"""Faults that an operator injects into a deployed cluster, and lists in a file afterwards."""

import itertools
import time
from collections.abc import Callable
from pathlib import Path

from audit.record import OUTAGE_LIMIT_SECONDS, Episode

PROBE_INTERVAL_SECONDS = 2.5
# Every idle tunnel is then probed after the limit of P3 and before the repair.
MIN_SINGLE_FAULT_SECONDS = OUTAGE_LIMIT_SECONDS + PROBE_INTERVAL_SECONDS


def probe_periodically(duration_seconds: float, request_probes: Callable[[], None]) -> None:
    end_time = time.time() + duration_seconds
    print(f"expecting faults until {end_time:.0f}", flush=True)
    while time.time() < end_time:
        request_probes()
        time.sleep(PROBE_INTERVAL_SECONDS)


def _parse_episode(line: str) -> Episode:
    if len(fields := line.split(maxsplit=3)) < 4:
        raise ValueError("expected START REPAIR KIND DESCRIPTION")
    start_time, repair_time, kind = float(fields[0]), float(fields[1]), fields[2].lower()
    if kind not in ("single", "severe"):
        raise ValueError(f"KIND is {kind!r}, expected 'single' or 'severe'")
    is_tolerated = kind == "single"
    min_duration = MIN_SINGLE_FAULT_SECONDS if is_tolerated else 0
    if not repair_time - start_time >= min_duration:
        raise ValueError(f"REPAIR of a {kind} fault must be at least {min_duration} s after START")
    return Episode(fields[3].strip(), is_tolerated, start_time, repair_time,
                   repair_time + OUTAGE_LIMIT_SECONDS)


def read_episodes(path: Path) -> list[Episode]:
    """Return the episodes in the order of their start. Raise ValueError if the file is invalid."""
    episodes = []
    for number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), start=1):
        try:
            if line.strip():
                episodes.append(_parse_episode(line))
        except ValueError as error:
            raise ValueError(f"{path}, line {number}: {error}") from None
    episodes.sort(key=lambda episode: episode.start_time)
    for first, second in itertools.pairwise(episodes):
        if second.start_time < first.recovery_time:
            raise ValueError(f"{path}: {second.description!r} starts less than "
                             f"{OUTAGE_LIMIT_SECONDS} s after the repair of {first.description!r}")
    return episodes
