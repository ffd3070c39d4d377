# Post-quantum keys

**Problem.** Apple, Cisco and Fortinet ship hybrid ML-KEM, and the gateway skipped each proposal that had it. ML-KEM adds an exchange to the handshake
and to every rekey. Both are places where a move, a controller's death or a collision can now fall between two messages that used to be one.

## The library

Debian 12 has no ML-KEM in any package. Writing our own was ruled out.

| Option | Result |
|---|---|
| Replace the system's OpenSSL with 3.5 | gRPC and the other Debian libraries link 3.0 under the same soname, and TLS would lose Debian's security updates |
| Botan from Debian 13's source | A second library for good, also where the system's OpenSSL is new enough |
| **A private OpenSSL 3.5 behind three C functions** | Chosen. `ld -r` and `objcopy` leave four global symbols. On Debian 13 the same file links the system's library |

With everything but ML-KEM's needs disabled, the fetch and build took 74 s and 163 CPU-seconds with 6 jobs on a busy machine. strongSwan 6 took 75 s and 115 CPU-seconds.
Only the link depends on OpenSSL, so it builds beside the project's sources. The first strongSwan build failed: Debian's patches make `configure.ac` newer than `configure`, and `make` then wants automake.

Encapsulation takes its 32 random bytes from the caller's `RandomSource`, through a parameter that OpenSSL documents as for tests. The alternative was OpenSSL's own generator
outside the simulator, and so a branch that the simulator never runs. In production the bytes come from the system's generator, and OpenSSL would pass as many to the same function.
A FIPS validation would not accept this.

## The handshake

The suite is chosen before the tunnel is known, so the responder always prefers ML-KEM, even at the cost of INVALID_KE_PAYLOAD, and IKE_AUTH enforces `required`.
For the same reason it always echoes USE_PPK. That broke devices with an optional PPK, which used to connect because we ignored it, until each path, also EAP's, read NO_PPK_AUTH.

IKE_INTERMEDIATE changes the half-open SA's keys, so its response waits for the backup's copy. The SA keeps the earlier keys and the response, for retransmissions.
It reads no IKE_AUTH before the exchange has succeeded: otherwise a peer could negotiate ML-KEM and skip it.

## Rekeys

| Option for the state between CREATE_CHILD_SA and IKE_FOLLOWUP_KE | Why not, or why |
|---|---|
| A new phase of children and IKE SAs, without keys | Every loop over SAs would need to skip it |
| A new task type for the initiator | Each collision rule that looks for a pending rekey would need a second case |
| The responder stores the request and negotiates again | A changed policy could select other terms than those it has sent |
| **The initiator keeps its task and the first response; the responder keeps the agreed terms** | Chosen. The initiator runs the old code once the secret is there, and existing rules see a pending rekey throughout |

While the responder has an incomplete SA, it starts no CREATE_CHILD_SA. That leaves one collision, that of two first requests, which the nonces decide as before.
The state expires after 30 s. A later request inherits the expiry, so a peer that abandons each exchange cannot postpone our rekeys.

A child's keys become fresh in the follow-up, so that step sets its origin.

## What `required` covers

Each IKE SA, and so each IKE rekey. It does not cover children: their keys derive from SK_d, and laptops often have no PFS. The gateway offers ML-KEM in an IKE rekey only to a peer that has
already used it or must. [A later entry](bugs/own-offers-lost-ml-kem.md) has the present offers.
