# An upgrade after a rollback applied a removed `reauth_lifetime`

**Found by** an independent model tester of the operator's tools, before the release of its cause.

**Symptom.** A tunnel once had a `reauth_lifetime` of 10 s. After a rollback to 0.3.0 and another upgrade, a device that had connected since lost its IKE SA.

**Cause.** An IKE SA stores how many changes of that lifetime it has seen. Release 0.3.0 drops the count, and its absence was read as zero.

**Fix.** An IKE SA without a count has missed no change if its session was stored after that change.

A first version compared the session with the tunnel's record, so any later update of the tunnel applied the lifetime again, as an independent model tester of the fix showed. Sparing every such IKE SA could keep a leaked key's session.
Now each change raises the count to the store's revision, which records when it happened without another field.

**Tests.** `PolicyEnforcementTest.FormerLifetimeEndsAnSaOfThePreviousReleaseOnlyIfItIsNewer`, `TunnelSessionTest.UpdateAfterARollbackAppliesAFormerLifetimeOnlyToOlderSessions` and `AdminServiceTest.StoresARemovedReauthLifetime`.
