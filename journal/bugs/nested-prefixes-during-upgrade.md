# The API accepted nested prefixes beside nodes that cannot check them

**Found by** a model's review of the checks that changed after release 0.2.0.

**How it showed.** By reading, and then in a unit test: with a node at feature level 0, a prefix within another tunnel's was accepted. Such a node lets the office with the shorter prefix send from the longer one.

**Cause.** Only transit and inside addresses depended on the cluster's feature level.

**Fix.** While that level is 0, the scheduler refuses a new remote prefix that contains or lies within another tunnel's, or contains an address pool. It also refuses a new pool within a remote prefix.
A resource that keeps its prefixes can still be changed. A rollback must still remove nested prefixes first, as the manual says.

**Test.** `RemoteAccessTest.NoPrefixOrPoolBecomesNestedWhileANodeCannotCheckSources`. The scheduler's test members now report the program's feature level, as real ones do.
