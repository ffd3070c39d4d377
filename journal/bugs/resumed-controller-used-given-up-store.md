# A controller that resumed with given-up store members acknowledged lost changes

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two machines, each with a store member and a controller, were paused, given up by `store repair --lost`, and resumed. For about a second their controllers
acknowledged creations that were lost, and answered 404 for a tenant of the repaired store.

**Cause.** A controller learns of a repair by polling every member once a second. It waited for a poll only at its start.

**Fix.** After over 2 s without a poll, it holds every response of the store until each member has answered a new poll, for at most 500 ms.
Holding requests would not do, because the watch and earlier requests are answered too.

**Cost.** After such a stall, one more round trip, or 500 ms if a member is down.

**Limit.** It needs a monotonic clock that runs during the pause. A controller that was cut off instead still learns of the repair only at its first poll that reaches the repaired store.

**Open.** An independent model tester of this fix put the repaired member 150 ms away. The new connection then took over 500 ms, and three acknowledged creations were lost.
No fix is possible. If the third member is dead, a resumed controller must use the other two after some finite time T. If it is repaired instead, and its answer takes longer than T,
the controller has received exactly the same messages until T, so it uses them too. A longer timeout only moves T, and adds to each recovery from a stall while a member is down.

**Tests.** `FormerClustersTest`, in which `KnownIssueRefusesAFormerClusterWhileTheRepairedMemberIsSlow` is an expected failure.
