# A controller that was cut off from the other controllers swallowed IKE messages

**Found by** an independent model tester who checked a record of requests under partial partitions.

**How it showed.** One controller lost only its links to the other two, which took its shards at once. 7 to 9 of 24 devices then had no response to any rekey or liveness check until the repair.

**Cause.** A front end hashes the initiator's SPI over the controllers that answer it, so each retransmission went to the same one. That controller could reach no shard,
because [a relay](../partial-partitions.md) has to be a controller too.

**Fix.** A controller that has lost its leases, and is connected to no holder of any, stops answering front ends. They drop it after `failure_timeout`, as they would a dead one.
That needs no new message, so it works with front ends of 0.3.0. A controller that has never lost a lease always answers, so a start is not delayed.

Relaying through a front end was rejected, because only a controller may vouch for the origin of a message.

**Test.** `ControllerIsolationTest`, in which 5 of 12 rekeys completed without the fix.
