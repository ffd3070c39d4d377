# A store that is rolled back restarts an old SA at zero

**Found by** an independent model tester of the operator's tools, through a crash during `store repair --lost`. Starting etcd directly on old disks does the same.

**How it showed.** The store served an SA that the device had deleted. After a move or failover, 100 of 100 sequence numbers were reused and 100 replays delivered.
With a forgotten move as well, 70 GCM nonces were reused, because the epoch in the IV rolls back with the store.

**Cause.** A target took "no predecessor has counters for this SA" to mean "nobody has used it". That holds only if the store is right about which SAs exist and who held them.

## Fix

The evidence has to be outside the store. Whoever used an SA in the forgotten history got it from the worker that the old state names, so that worker or its ledger can know.
`RollbackGuard` applies two rules when an SA is registered:

- **Zero needs proof.** An SA carries the revision at which it was first stored. Each worker remembers the highest such revision among the SAs that it has deleted: for each tunnel
  in memory, and as one ledger entry for its successors after a failure. An SA without counters starts only if it is newer than that watermark on the target and on every predecessor.
  The revision is a constant of the SA, and the watermark never falls, so repeated revisions do not help a deleted SA. No controller has to remember anything, so a takeover
  between storing and installing an SA changes nothing.
- **Counters must be the latest.** A source remembers to whom it last released, and writes that to its ledger too, where the outdated entry stays for 5 s after a discard. If the
  acquire does not name that worker, the store has forgotten a move.

An SA that fails either rule gets exhausted counters. It then carries nothing, the existing report of an expiring SA has it replaced, and the verdict follows it through releases
and ledgers, also those of 0.3.0. The IV now mixes 24 random bits of the worker's identity into the epoch, so two workers with one epoch share nonces with a probability of 2^-24.

| Rejected option | Why |
|---|---|
| Only the controller that negotiated an SA may declare it new | A takeover before the installation would replace a healthy SA, and break P3 if the owner dies with the controller |
| Compare the store's revision with the highest that a node has seen | The leases of a restart alone add 257 revisions |
| A ledger entry for every tunnel that a worker has ever held | Exact, but ledgers would never shrink |
| Remove the SA from the worker, and report it as lost | Needs a new status that older controllers ignore, and a successor would see no counters again |

**Cost.** One more ledger entry for each worker, and one for each moved SA for about 5 s. New fields only; nothing per packet. The ledger's watermark covers all of a worker's
tunnels, so an SA that its owner never installed is replaced needlessly if a younger one came and went there before the owner died.

**Tests.** `StoreRollbackTest` on real nodes, and `tests/test_store_rollback.py`, which starts etcd on old copies of every disk and judges the wire.

## What remains

- SAs that 0.3.0 stored have no revision, and its nodes keep no evidence. The rules cover a tunnel from its first rekey after the upgrade.
- The old state may be from the middle of a failover, with a sealed ledger and no target yet, or with a target that has since passed the tunnel on and died. It then names no worker
  with evidence, and sequence numbers can repeat (`KnownIssueSealedLedgerWithoutAcquireIsUsedTwice`). Nonces still differ.
  The target alone cannot do better: the acquire, the sealed ledger and its own memory are the same as in a first failover, in which P3 requires it to use the counters.
  So the front ends decide. A target gets packets only through their steering, and each takes none from a controller until that has found the front end's
  [mark of the store's history](store-rolled-back-by-repair.md). A front end that has seen the forgotten failover therefore ends the generation first. This adds no round trip to a failover.
  The case stays open if every controller and front end has restarted. With the forgotten target gone too, no process differs from one after a crash in the middle of the first failover.
  Refusing every ledger that was sealed before the controller started was considered. It would replace SAs after that ordinary crash, and miss an old state from just before the seal.
- By reading: if the old state awaits the response to the gateway's own request and the device repeats that response, the same keys are stored as a new SA.
