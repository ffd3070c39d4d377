# A new SA carried packets before it had a ledger entry

**Found by** a design review, and then shown on real processes by an independent test.

**How it showed.** The gateway rekeyed a child SA while packets waited for the new keys, and the node died later. The successor then reused sequence numbers, delivered a replay,
or sent one tenant's ESP to another tenant's device. All end-to-end tests and 10,800 simulated seeds passed, because the damage shows only if a crash follows.

**Cause.** `advance_commit` installed the SA and resumed the waiting packets, and the SA was registered a few lines later. Until then its `LedgerHandle` had the default value 0,
which is a valid index. So the SA wrote its mark, its limit and its device's address into the worker's first entry, whichever tunnel that belonged to.

**Fix.** Swapping the two calls passes the tests, and leaves safety to the order of calls. Instead:

- A handle has no default value, and only the `EntryTable` can create one. An SA holds an optional handle, and without it accepts and sends nothing.
- An SA's entry and a tenure's entry have handles of different types, with their own setters. A sequence number can no longer be written as a successor.
- The function that installs an SA also registers it or marks it as lost. No state lies between the two.

**Cost.** One more predictable branch for each inbound packet, in a cache line that it already reads. No format changes.

**Tests.** `NewSaTest` injects a partition or a NAT change at 40 delays after the proposal. The simulator's `LedgerMonitor` reads the ledger's datagrams, and checks at every sent and every delivered
packet that a write quorum has acknowledged its limit or mark, and that no entry holds another's values. That needs no crash. The simulated devices had never sent on a new SA before the gateway did,
so half of them now do. Without the fix, 5 of the 80 cases and 11 of the first 400 seeds fail.
