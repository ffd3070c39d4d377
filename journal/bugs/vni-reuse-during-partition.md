# A deleted tenant's device reached the next tenant of its VNI

**Found by** an independent model tester of routing and isolation, in release 0.3.0.

## How it showed

The front ends and nodes lost their control connections, and kept forwarding as they should. The operator deleted a tunnel, its network and its
tenant, and gave the VNI to a new tenant with the same VTEP. 200 of 200 packets crossed between the tenants in each direction, for the whole partition.

## Cause

The data plane knows a network only by its VNI, and the catalog freed a VNI with the network's record. Nothing waited for the data plane.

## Fix

The deletion of a network stores a `RetiredVniRecord` in its transaction. While it exists, only the same tenant can use the VNI, and a later tenant
of that name is not the same. The scheduler deletes the record when all of these have held:

| Condition | What it excludes |
|---|---|
| No deleted tunnel of the VNI has a record | An active node that still has the keys |
| Every expected node has a live owner | An evicted node that was paused or cut off. It drops its tunnels before it joins again |
| Every expected front end has reported a complete table of that revision | A front end that still steers by the old network |

All three use messages that 0.3.0 sends. A creation waits up to 3 s, so it succeeds in one request on a healthy cluster. Otherwise it is refused
with 409 and the names of the members. A dead member looks like one that is cut off, so it blocks the VNI until a process of its name joins,
or until `cluster forget`. Those two count as the operator's statement that the old process has stopped.

## Options that were rejected

| Option | Why not |
|---|---|
| Wait only for the tunnel's removal | The removal skips an evicted node, and knows nothing of front ends |
| A fixed delay | A partition has no bound |
| A lease after which the data plane stops | Tunnels must keep forwarding without any controller |
| A generation number in the packets | VTEPs send only the VNI |

An index needs no such record. A node compares each packet's VNI with its tunnel's, and ESP for an old index fails authentication.

## Tests

`RetiredVnisTest`, and `tests/test_vni_reuse.py` with a paused front end and a paused node.
