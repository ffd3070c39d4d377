# Initiation, liveness, live changes and floods

## Where the initiator's backoff lives

Storing the attempt count would keep the backoff across a takeover, for one more field and no fewer writes. It is in the
shard's memory instead. A takeover makes every unconnected tunnel try once early, which the IKE timer pacing bounds.
The first attempt waits 0.5-1 s, because a device that reauthenticates break-before-make has no IKE SA for one round
trip, and initiating into that gap would leave two.

## Who notices a dead peer

| Option | Store writes for 60,000 tunnels at 10 s (computed) |
|---|---|
| The IKE core's own `liveness_interval` | 12,000 a second, busy or not |
| The node reports silence, and the shard skips peers that sent a request | Only for idle devices without their own checks |

The second was built, with a cap of 500 checks a second per controller so that a tenant's `dpd_delay` cannot load the
store. Withdrawing routes is separate from removing the SA: 3 s is right for the first and would break tunnels on a
lossy line for the second. A route returns only after an answered request, because the session is stored before the
IKE_AUTH response leaves, and a lost response would otherwise discard the traffic for strongSwan's 4 s.

## Removing a prefix

Before, a removed prefix passed until the next rekey. Rekeying at once depends on the device, and a second prefix check
on the node costs every packet. The stored SA set is narrowed instead, and the node replaces the SA's selectors. The IKE
state keeps the negotiated selectors, so restoring the prefix before the next rekey needs no exchange.

## AUTH_LIFETIME

It is sent in an INFORMATIONAL shortly before the end, not in IKE_AUTH. That also serves a lifetime that is set on a
live tunnel, and the last period counts from the notice, so a successor whose clock is ahead cannot drop a tunnel.

## Floods

Cookies already stopped spoofed requests from filling the half-open table, but one real address could fill it, and
could use up a front end's whole IKE_SA_INIT rate. A fixed low limit per source was rejected twice over: a NAT hides
many offices, and anyone could block an office by spoofing its address at that low rate. The front end's per-source
limit applies only once the shared rate is used up. Not built: cookies on the front end, which would raise the limit for
spoofed floods but spend the packet thread's time on them.

A source is an IPv4 address or an IPv6 /48. ESP shares none of these limits.

| Where | Limit | Beyond it |
|---|---|---|
| Front end | Per second: 10,000 requests without a cookie, 10,000 with one, and 30,000 other IKE messages. Each KiB counts as one | Each class has a reserve of 5,000 a second, of which a source gets 100 (burst 200). The rest is dropped as `ike_overload` |
| Controller | 512 half-open SAs, or 64 of one source | The peer must return a cookie |
| Controller | 2,048 half-open SAs of one source | The request is dropped |
| Controller | 16,384 half-open SAs and as many copies of other controllers', each for 30 s | The source with the most loses its oldest |
| Controller | 32 key exchanges in progress | Sources take turns |

As initiator, each controller sends one IPv4 /24 or IPv6 /48 at most one unanswered request a second, after a burst of 8, so that a tenant cannot
use it to flood a third party. Tenants take turns, and a handshake that succeeds does not count.

## What the field cases found

On the code before this work, the simulator's cases 1, 2, 4, 6, 13 and 15 passed with a move and a node's death. Case 10
did not. The ledger keeps the source of the packet that set an SA's mark. When IKE later learned a newer address and
that SA received nothing more, a successor restored the old address and moved IKE back to it: 400 of 400 packets were
lost, with no end. The node now clears the ledger's peer when IKE changes it, and at equal marks a cleared peer wins the
merge. Raising the mark by one would also have ordered the two, but rejects one good packet after a failover.

Case 6 passes at 200 Mbit/s. The limit is the tunnel's 16 MiB buffer, not the protocol.
