# An upgrade after a rollback applied a removed `reauth_lifetime`

**Found by** an independent model tester of the operator's tools, before the release of its cause.

**Symptom.** A tunnel once had a `reauth_lifetime` of 10 s. After a rollback to 0.3.0 and another upgrade, a device that had connected since lost its IKE SA.

**Cause.** An IKE SA stores how many changes of that lifetime it has seen. Release 0.3.0 drops the count, and its absence was read as zero.

**Fix.** An IKE SA without a count has missed no change if its session was stored after the tunnel's record.

**Open.** After any update of the tunnel since 0.3.0 last stored its session, the device must still authenticate again once, as an independent model tester of the fix showed
(`KnownIssueUpdateAfterARollbackRevivesAFormerLifetime`). Sparing every such IKE SA could keep a leaked key's session. A fix, which was not attempted, must store when the lifetime changed.

**Test.** `PolicyEnforcementTest.FormerLifetimeEndsAnSaOfThePreviousReleaseOnlyIfItIsNewer`.
