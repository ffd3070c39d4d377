# A restore reverted a replaced gateway authority

**Found by** an independent model tester of the operator's tools.

**How it showed.** `gateway-ca` returned the backup's authority.

**Cause.** `apply_revocations` omits that table.

**Fix.** Without `--revive all`, the store's authority stays if it can be decrypted, and the store shares a tenant uid or an audit record with the
backup. A store that started empty shares neither, so it gets the backup's, which devices trust. That is the first write, so the repeat of an
interrupted restore cannot keep the generated one. The cost: an authority that was discarded as damaged returns only with `--revive all`. A store
that has lost all of the backup's audit records and shares no tenant uid, which a backup of 0.3.0 lacks, also gets the backup's authority.

**Test.** `RestorePlanTest.KeepsAReplacedGatewayAuthority`, `ReplacesTheGatewayAuthorityOfAStoreThatStartedEmpty` and
`ReplacesADamagedOrUndecryptableGatewayAuthority`.
