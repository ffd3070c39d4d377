"""Finds the load at which a gateway is measured on this machine."""

from collections.abc import Callable
from dataclasses import replace

from bench.measurement import Measurement

PROBE_SECONDS = 0.7
RISE_FACTOR = 1.6
SATURATED_SHARE = 0.8  # Of the offered packets. A stall of the machine rarely costs as many.
FALL_FACTOR = 0.9
MAX_RATE_COUNT = 14
OVERLOAD_FACTOR = 1.5


class LoadSearch:
    def __init__(self, run_trial: Callable[[int, float], Measurement], seconds: float) -> None:
        """run_trial takes a packet rate and a duration. Each result has lasted for seconds."""
        self._run_trial = run_trial
        self._seconds = seconds
        self._trials: list[Measurement] = []

    def find_saturation_rate(self, first_rate: float) -> float:
        """Raise the load until the deliveries fall behind it, and return their highest rate."""
        rate = first_rate
        while self._add_trial(rate, PROBE_SECONDS).packets_per_second > SATURATED_SHARE * rate:
            rate *= RISE_FACTOR
        saturation_rate = max(trial.packets_per_second for trial in self._trials)
        assert saturation_rate > 0, "the gateway delivered no packet"
        return saturation_rate

    def lower_until_counted(self, first_rate: float) -> Measurement:
        """Return the trial at the highest load that meets every condition, or else the last."""
        rate = first_rate
        for _ in range(MAX_RATE_COUNT - 1):
            if not any(self._add_trial(rate, seconds).unmet_conditions
                       for seconds in (PROBE_SECONDS, self._seconds)):
                return self._attach_other_trials(self._trials[-1])
            rate *= FALL_FACTOR
        return self._attach_other_trials(self._add_trial(rate, self._seconds))

    def find_best_efficiency(self, saturation_rate: float) -> Measurement:
        """Return the better of two trials, whatever their loss and delay.

        Below saturation a gateway that polls wastes its core, and above it any gateway wastes time
        on packets that it drops.
        """
        trials = [self._add_trial(factor * saturation_rate, self._seconds)
                  for factor in (1, OVERLOAD_FACTOR)]
        return self._attach_other_trials(max(trials, key=Measurement.compute_efficiency))

    def _add_trial(self, rate: float, seconds: float) -> Measurement:
        self._trials.append(self._run_trial(round(rate), seconds))
        return self._trials[-1]

    def _attach_other_trials(self, result: Measurement) -> Measurement:
        return replace(result,
                       other_trials=[trial for trial in self._trials if trial is not result])
