# Who owns a remote user's session

## Problem

In release 0.4.0 a session was a tunnel that existed before its IKE SA. Three parts decided its fate: the controller of the sign-in, a reaper in the scheduler, and the shard.
They agreed only through timers: a poll of 20 ms, a timeout of 45 s against a sign-in of up to 165 s, and an age of 30 s after which no final answer was sent. A device was recognized by its UDP port.
An ended session lived on as datagrams in two memory tables. Each of these faults followed from that:

| Fault | Cause |
|---|---|
| After a stall of 45 s, a laptop connected and was then disconnected for good | The reaper's deletion raced with the shard's first write |
| A reauthentication whose session was ended got no answer for 3 minutes | The age test could not tell the reaper's deletion from an administrator's |
| A laptop that had missed its DELETE signed in and ended a newer session | The DELETE was only in memory, and a sign-in evicted the oldest session |
| A reauthentication after a NAT rebinding got another address | The port had changed |
| A phone that restarted four times ended its user's live laptop | Eviction went by age, and nothing checked who was alive |

## Options

They were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| A reaper's timeout above 165 s | It moves the race, and holds abandoned addresses for longer |
| One shard owns an endpoint's pool, with a block of capacity from the scheduler | `max_sessions` and quotas span endpoints, and one endpoint with 100,000 sessions would be on one thread |
| The scheduler grants in memory, and the shard writes the tunnel | Grants need an expiry and a fence, so the timers return |
| The scheduler stores the finished authentication, and the shard accepts it | After a rollback of the store, the shard would derive the same child keys again, with new counters |
| The scheduler accepts the handshake, and stores tunnel, addresses, reservation and IKE SA in one transaction | Chosen. Accepting needs no key exchange and no signature |

## The design

- **Birth.** The request's ID derives from the handshake, so its origin and its backup send the same one, and the scheduler executes it once. Responses are kept for 16,384 commits.
  A handshake older than that gets no answer, since its keys may have been used. The response is in the stored IKE state, and the shard sends it as for a retransmission.
- **End.** A shard adds no IKE SA to a session that has lost its last one. That state is final, so the scheduler closes the session when it sees it, without a timer.
- **Conflicts.** A sign-in ends nothing. The scheduler leaves it undecided and has the shards probe the sessions in its way. A silent client loses its IKE SA, so the ordinary end applies.
  That removed the ranking of sessions, the trial admission of a successor, and leases with two holders.
- **Closing.** A deleted session loses its assignment, and so its address, once the nodes have wiped the keys. Its IKE SA stays in the store until the DELETE is answered, for at most 15 minutes, or until its network is deleted.

## Smaller choices

| Choice | Reason |
|---|---|
| At `max_sessions`, the newcomer is refused if all others answer | The gateway cannot tell a wanted sign-in from that of a laptop which missed its DELETE. With eviction, the latter ends a session that is in use |
| Six transmissions in 3 s | With 10% loss each way, the policy's two transmissions in 3 s would take 3.6% of live clients for dead. Six take 0.005% |
| The probe's clock stops while its datagrams wait, and an unconfirmed IKE_AUTH response is sent with it | Otherwise two simultaneous sign-ins would take each other for dead |
| A client that misses a probe gets a DELETE only if the sign-in needed its slot | At first none got one, because it keeps a client that was only asleep from reconnecting. But a displaced client would be refused anyway, and without liveness checks it appeared connected for good |
| `INITIAL_CONTACT` only starts probes, and only of sessions from the same address | All devices of a user share one identity and send it |
| An exhausted pool or quota probes 16 sessions of other users, shared by the sign-ins of one second | Probing all would visit every session. In a large pool, dead sessions outside the sample wait for `dpd_timeout` |
| Leased addresses are also kept as intervals | The former search made one lookup for each address of a full pool |

## Costs

A sign-in that meets a dead session takes 3 s longer. A reauthentication now needs the scheduler, and a probe's two writes. After a sign-out, the tunnel's index stays taken for the 30 s in which the response is repeated.

## Tests

`SessionLifecycleTest` runs a real scheduler and real shards on virtual time, and checks in every test that no session is stored without its IKE SA. `tests/test_session_conflicts.py` uses strongSwan.

`RandomSessionLifecycleTest` first let one client start sign-ins while its earlier ones ran. One of 8 seeds then left a sign-in unanswered: a session at its limit of IKE SAs drops a handshake that overlaps with others, as any tunnel does.
The client now overlaps only after a restart, and 300 seeds passed.
