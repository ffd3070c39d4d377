# `apply` kept a PPK that it should remove, and an export lost one

**Found by** an independent test of clients, and a review of the manual.

| How it showed | Cause | Fix |
|---|---|---|
| `ppk: ""` reported "unchanged" for a key that is not text | The getter returns null both for no key and for such a key | For every secret, a change of its presence in the record counts as a change |
| A tunnel that was created from an export without secrets had no PPK, and its new `device-config` connected without one | The export had no trace of it. A warning went only to whoever exported | `has_ppk` is a setting, which the export has. `true` keeps a stored PPK, or generates one |

A placeholder that makes `apply` fail was rejected: the export must still apply to the cluster that it came from.

Two smaller faults of credentials were fixed with these. One generated key in 16 started with 0, which some gateways refuse. A gateway certificate with only wildcard names was accepted, and then known only by its subject. It is now refused unless it is already stored.

**Cost.** An export with `has_ppk` does not apply to an earlier release. To remove a PPK by editing an export, set `has_ppk: false` or delete that line.

**Tests.** `StoredSettingsTest.ApplyRemovesAPpkThatIsNotText`, `TunnelFromAnExportWithoutSecretsKeepsOrGetsAPpk` and `GeneratedKeyNeverStartsWithZero`; the refusals in `tests/test_certificates.py`.
