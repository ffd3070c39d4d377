# The scheduler wrote back secrets under a retired master key

**Found by** an independent model tester of the operator's tools.

**How it showed.** A tunnel's `mtu` and a user's `max_sessions` were changed during a rotation, and again after its last step. The new backup and every member's files then had
the pre-shared key and the password hash under the retired key.

**Cause.** The scheduler's model is loaded once, and does not follow the writes of `store rotate-key`. Each change stored the model's whole record, with its old ciphertext.
The retired key still decrypted it, so nothing failed.

**Fix.** Every write of the scheduler passes `CommitQueue::enqueue_change`, which now puts the secrets of tunnels, users and tenants under the cluster's current key.
Updating the model from the mirror was rejected: the model runs ahead of it, so a queued change of the secret could be overwritten. Shards and the API encrypt each secret that they write anew.

**Cost.** Once the key has been rotated, each change costs the scheduler a check of the key, and each such record one more decoding and decryption.

**Test.** `CommitQueueTest.StoresSecretsOfARetiredKeyUnderTheCurrentOne`.
