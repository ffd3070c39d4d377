# A tenant record above the size of a transaction

**Found by** an independent model tester of the API.

**Symptom.** One update with 1,000 verified identities of 508 bytes aborted the scheduler, and then each successor that got the retry.

**Cause.** Each field had a limit, but their sum had none, and a transaction above 1,000,000 bytes fails a check.

**Fix.** The scheduler refuses a tenant record above 996,000 bytes with 400, and names the sizes of the two large fields. It checks
the merged record, because two concurrent updates can each fit. A smaller limit for `verified_identities` alone was rejected, since
existing tenants may exceed it. By their fields' limits, the next largest record is a network with 10,000 IPv6 routes, at about 560 kB.

**Tests.** `StoredSettingsTest.TenantAboveTheSizeOfATransactionIsRefused` and `SchedulerRefusesTheUpdateThatMakesATenantTooLarge`.
