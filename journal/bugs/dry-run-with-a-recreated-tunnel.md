# A dry run loaded one tunnel twice

**Found by** an independent model tester of limits, by reading. A unit test then showed it.

**Symptom.** If a tunnel was deleted and created again while a dry run loaded the mirror, the dry run's network kept a pointer to
the first tunnel, which dangled once the dry run removed it.

**Cause.** The scheduler loads records that nobody else changes, but a dry run loads while they change. `Catalog::load_tunnel`
overwrote a tunnel of the same name without removing its prefixes and quota usage.

**Fix.** It removes the earlier tunnel first. Two other assumptions of a fixed mirror are gone too: `mark_shared_psk` changes the loaded
record, not the mirror's, and `check_endpoint` checks that the tenant was loaded.

**Test.** `DryRunTest.TunnelThatIsCreatedAgainDuringTheLoadCountsOnce`.
