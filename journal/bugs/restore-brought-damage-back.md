# A restore replaced repaired records by damaged ones

**Found by** an independent model tester, as a lead that a model developer reproduced on the real programs.

**How it showed.** A backup was taken while a tenant, a network and the gateway authority were damaged. The operator repaired them, and a restore damaged all three again.

**Cause.** The restore copied every value of the backup, readable or not.

**Fix.** The store's intact tenant, network, front-end group or gateway authority stays where the backup's is damaged, unless it is another tenant's or its name is taken.
A tunnel, endpoint, user or token that was created again is a later resource, and is removed as any other: it could conflict with the backup's prefixes.

**Test.** `test_damaged_records_do_not_replace_repaired_ones`. It failed once on a loaded machine, because it could restore before the controller had generated the
new authority's RSA key, so the store had no repaired authority to keep. It now waits for that authority.
