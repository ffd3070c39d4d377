# The old master key still decrypted secrets from the store's logs

**Found by** an independent model tester of the operator's tools, in release 0.3.0.

**How it showed.** After the four rotation steps, the old key decrypted 20 of 20 current pre-shared keys from `member/wal/` on every member.

**Cause.** `store repair` compacted and defragmented only the database. It also skipped a stopped member silently, and a rebuild left a whole old database in `rebuild/`.

**Fix.** etcd has no request that purges its log. So once the master key has been rotated, `store repair` writes entries without effect until the 64 MB segment
ends and a snapshot releases it, and then waits for etcd's purge, which runs every 30 s. etcd now keeps only the segments that it needs. The command fails
unless every member took part. Each start deletes `rebuild/`.

Restarting each member was rejected: below 10,000 entries a learner receives the whole log, old ciphertexts included.

**Cost.** In a store whose key was ever rotated, `store repair` takes about a minute longer and writes 64 MB to each log. A full store accepts changes before that part begins.
The files are deleted, not overwritten.

**Test.** `test_repair_after_key_rotation_erases_old_values_from_every_file`.
