# Remote access

## Problem

A laptop needs everything that a tunnel has (admission, placement, the ledger, moves, failover), but nobody configures
it in advance, it authenticates in up to five rounds, and it usually leaves without saying so. The options below were
compared by reasoning. Only the chosen ones were built.

## What a session is

| Option | Verdict |
|---|---|
| One tunnel per endpoint, with every laptop's SAs | One worker and one store record would carry a whole company, and each rekey would rewrite that record. |
| One permanent tunnel per user | It reserves capacity and an address for people who are offline, and a user has several devices. |
| A tunnel that the scheduler creates at each sign-in | Chosen. Nodes, front ends and the transfer protocol needed no change. |

The lease is the tunnel's `remote_prefixes`, so no second record can disagree with it, and the scheduler's serial model
makes it unique. It is held until the shard removes the record, not merely until the record is marked deleted, because
the old node forwards until it has wiped the keys.

A reauthentication that deletes its IKE SA first therefore waits for the old session's removal. At first every reauthentication did, with a gap of
129 ms (126-137, 5 runs). One with make-before-break now [joins the old tunnel](bugs/laptop-reauthentication-lost-packets.md).

## Where EAP runs

Storing each round would let a sign-in survive its controller, but would give anybody three store writes per guess.
Nothing is acknowledged before the last response, so no promise needs it. The rounds stay beside the half-open SA.
Front ends hash the initiator's SPI, and a request that reaches another controller is broadcast, as for any IKE_AUTH.
The rounds' IVs use epoch 0, which no shard has.

For the same reason, wrong passwords are broadcast and not stored. Counting on one controller alone would multiply each
limit by the number of controllers. The counted source is that of IKE_SA_INIT: the first draft used the address of the
latest request, which a client that holds the keys can forge.

## Clients without a responder identity

| Option | Verdict |
|---|---|
| An address per endpoint | 30,000 tenants would need 30,000 public addresses. |
| Try the password or certificate against every tenant | A tenant could upload another's public authority, copy a user, and receive that user's laptop or lock it out. Each guess would also test many passwords. |
| Select by the hashes in CERTREQ | It needs an authority per endpoint, and fails for a laptop that trusts two. |
| `user@network.tenant` | Names contain dots and are reused after a deletion. |
| `user@gateway_id` | Chosen. It is long, but typed once. |

## MOBIKE

The gateway forces UDP encapsulation, so a MOBIKE peer may put NAT detection payloads into each liveness check. Under
the rule that only empty requests go unstored, announcing MOBIKE would have turned those checks into store writes, and
held their answers while the store is down. A request with only NAT detection and COOKIE2 now counts as a liveness check.

## A wrong guess

A test expected a laptop's selectors to shrink when a route is removed. The shard narrows the installed SA without an
exchange, so the laptop keeps the route and its packets are dropped. The test now checks the packets.

## Measured

strongSwan and a local cluster in network namespaces on a shared, busy 32-core VM, with the controllers built at
`-O1`. Sign-ins are timed from strongSwan's log, and the rest with 500 pings a second.

| Operation | Median | Range | Runs |
|---|---|---|---|
| Sign-in with a password, from IKE_SA_INIT to the child SA | 76 ms | 73-93 | 10 |
| The same with a certificate | 47 ms | 41-60 | 10 |
| From the start of the command that revokes a user to the last packet | 56 ms | 40-60 | 5 |
| Gap in traffic during a make-before-break reauthentication | 129 ms | 126-137 | 5 |
