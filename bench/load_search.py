"""Finds the load at which a gateway is measured on this machine."""

from collections.abc import Callable
from dataclasses import replace

from bench.measurement import Measurement

PROBE_SECONDS = 0.7
RISE_FACTOR = 1.25
# A gateway is saturated at this loss or median delay, which a stall of the machine rarely causes.
SATURATED_LOSS_RATIO = 0.01
SATURATED_DELAY_US = 2000
FALL_FACTOR = 0.92
MAX_RATE_COUNT = 14
MAX_STOLEN_CORES = 0.5
MAX_VOID_TRIAL_COUNT = 8


class LoadSearch:
    def __init__(self, run_trial: Callable[[int, float], Measurement], seconds: float) -> None:
        """run_trial takes a packet rate and a duration. Each result has lasted for seconds."""
        self._run_trial = run_trial
        self._seconds = seconds
        self._trials: list[Measurement] = []
        self._void_trial_count = 0

    def find_highest_counted_load(self, first_rate: float) -> Measurement:
        """The rise ends at the first queue or loss, because rate limits outlast an overload."""
        def is_saturated(trial: Measurement) -> bool:
            return (not trial.report["is_valid"]
                    or trial.report["loss_ratio"] > SATURATED_LOSS_RATIO
                    or bool(trial.report["p50_delay_us"] > SATURATED_DELAY_US))

        return self.lower_until_counted(FALL_FACTOR * self._raise_until(first_rate, is_saturated))

    def lower_until_counted(self, first_rate: float) -> Measurement:
        """Return the trial at the highest load that meets every condition, or else the last."""
        rate = first_rate
        for _ in range(MAX_RATE_COUNT - 1):
            if not any(self._test_load(rate, seconds, lambda trial: bool(trial.unmet_conditions))
                       for seconds in (PROBE_SECONDS, self._seconds)):
                return self._attach_other_trials(self._trials[-1])
            rate *= FALL_FACTOR
        return self._attach_other_trials(self._add_trial(rate, self._seconds))

    def find_best_efficiency(self, first_rate: float) -> Measurement:
        """Return the better of the trials at and above saturation, whatever their loss and delay.

        Below saturation a gateway that polls wastes its core, and above it any gateway wastes time
        on packets that it drops.
        """
        rate = self._raise_until(
            first_rate, lambda trial: RISE_FACTOR * trial.packets_per_second < trial.offered_rate)
        trials = [self._run_until_not_void(factor * rate) for factor in (1, RISE_FACTOR)]
        return self._attach_other_trials(max(trials, key=Measurement.compute_efficiency))

    def measure_load(self, rate: float) -> Measurement:
        return self._attach_other_trials(self._run_until_not_void(rate))

    def _run_until_not_void(self, rate: float) -> Measurement:
        """A stall in the second case of a ratio would raise that ratio."""
        self._test_load(rate, self._seconds, has_failed=lambda _: True)
        return self._trials[-1]

    def _raise_until(self, rate: float, is_saturated: Callable[[Measurement], bool]) -> float:
        """Return the highest rate that the gateway delivered."""
        while not self._test_load(rate, PROBE_SECONDS, is_saturated):
            rate *= RISE_FACTOR
        delivered_rate = max(trial.packets_per_second for trial in self._trials)
        assert delivered_rate > 0, "the gateway delivered no packet"
        return delivered_rate

    def _test_load(self, rate: float, seconds: float,
                   has_failed: Callable[[Measurement], bool]) -> bool:
        """Return whether a trial fails. A failure during which the host stole time is void."""
        while has_failed(trial := self._add_trial(rate, seconds)):
            if (trial.cpu.stolen_cores <= MAX_STOLEN_CORES
                    or self._void_trial_count == MAX_VOID_TRIAL_COUNT):
                return True
            self._void_trial_count += 1
        return False

    def _add_trial(self, rate: float, seconds: float) -> Measurement:
        self._trials.append(self._run_trial(round(rate), seconds))
        return self._trials[-1]

    def _attach_other_trials(self, result: Measurement) -> Measurement:
        return replace(result,
                       other_trials=[trial for trial in self._trials if trial is not result])
