# A controller that resumed after a pause called healthy nodes silent

**Found by** an independent model tester of the API's fixes.

**How it showed.** For about 20 ms after a pause of 4 s, a controller called tunnels on healthy nodes `recovering`. By reading, a draining node
could show `is_drained` with unstored counts at that moment.

**Cause.** `LivenessTracker` counted the controller's own stall as the silence of every other process.

**Fix.** One stall adds at most a third of the silence timeout to a silence.

**Cost.** A process that fell silent during the pause counts as live for up to two thirds of that timeout after it, unless the store or a closed connection shows its failure.

**Test.** `LivenessTrackerTest.LocalStallIsNotTheSilenceOfANode`.
