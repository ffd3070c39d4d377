# Release 0.5.0 accepted the processes, the store and the backups of its successor

**Found by** an independent test of the upgrade.

**How it showed.** With one controller of 0.5.0 left, 3 of 12 disabled tunnels kept forwarding while the cluster was ready. 0.5.0 also started on the upgraded store and restored new backups,
and ignored every new setting that restricts access.

**Cause.** The new settings were only new protobuf fields, so the release number, the protocol version and the store format had stayed the same.

**Fix.** All three are raised. Format 4 has the layout of format 3, so records are read unchanged, and each is written in format 4 when it next changes.
The migration rewrites only the cluster record, once no old controller runs. From then on, 0.5.0 stops with "upgrade this process".

| Option | Why not |
|---|---|
| Rewrite every record | It needs room for two more copies of the store, and converts nothing |
| No migration step | The first write of a new controller would stop the old ones. A controller that restarts between the installation and the planned stop would then end the control plane |

**Cost.** The upgrade stops the cluster, and there is no rollback in place.

**Tests.** `test_stored_data.py` opens a store and a backup that 0.5.0 wrote. `test_upgrade.py` and `test_deployment_upgrade.py` run the real programs of 0.4.0 and 0.5.0.
