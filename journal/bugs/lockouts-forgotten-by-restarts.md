# A controller's restart forgot password lockouts

**Found by** an independent model tester of devices, in release 0.3.0.

**Symptom.** A restarted controller checked the passwords of a locked user again. It also forgot the addresses of ended sessions, from which a user is never locked out.

**Cause.** Controllers told each other of each failure, but kept the counts only in memory.

**Fix.** The controller that refuses a password also stores the counts of its user and its endpoint, within 0.5 s. Every controller merges each record into its own
counts by the maximum. A user's record also has the addresses of its last four sign-ins. They were taken from every write of a session,
so a laptop that roamed displaced the address of its sign-in, as an independent model tester of clients found. Now the controller that authenticates the user adds that address. Records are removed once they are empty or their user is deleted.

| Option | Why not |
|---|---|
| Copy the counts from a running controller | A restart of all of them loses the counts |
| Store each failure before the response | Anybody could cause any number of writes |
| Store the wall time at which a count is zero | A clock that steps back would prolong every lock |

**Cost.** A new table, which release 0.3.0 ignores and a backup omits. Each controller writes at most 16 records or 4 KiB per 0.5 s, plus one record. A record keeps
its 512 fullest counts. Failures that still wait for their write are lost if every controller dies. Sign-ins on a controller of release 0.3.0 add no address.

**Tests.** `RemoteSignInTest.LockOutlastsARestartOfAllControllersAndStillEnds` and `FailuresFromManySourcesLockAUserOutOnlyAtNewAddresses`.
