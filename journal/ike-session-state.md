# The state of an IKE session

## Problem

A controller can die after any IKE message, and a store write can fail after the message was processed. Another
controller must continue from the stored bytes, in the middle of a rekey collision if need be, without a gap in
traffic and without reusing a key or an IV. Only the options that have numbers below were run; the others were
rejected by reasoning.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Unit of state | One object per IKE SA: INITIAL_CONTACT, reauthentication and the choice of the outbound child all span IKE SAs | One value per tunnel. It has 642 bytes and is restored in 2.6 µs, so rollback is a copy |
| Working form | The protobuf itself: no conversion code, but keys in `std::string` and untyped times and addresses | Structs and a codec. The test host restores from the stored bytes before every message, so a forgotten field or `must_store` fails ordinary tests |
| Pending work | A task queue per IKE SA, which must be stored, migrated at each IKE rekey and purged at each deletion | Each SA has a phase and times, and the next request is computed from them |
| Owner of a child | An IKE SA. In a collision the peer can delete its redundant IKE SA before the outcome is known locally, so children would have to move there and back | A chain ID that rekeys inherit. Nothing moves |
| Expiry | A wall-clock deadline: one clock jump would drop every tunnel of a controller | Only a refused rekey expires an SA. Timeouts count transmissions |
| A duplicate IKE_AUTH after its SA is gone | An age limit, which makes nonce uniqueness depend on clocks; a list of all SPIs, which is unbounded | The last 16 (store revision, SPI) pairs and a lower bound. A wrong revision can only refuse a handshake |
| Diffie-Hellman off the event loop | Suspending an exchange at the computation, which adds a state to every exchange | The whole step runs on a pool thread. Requests that need a key pair start only in `handle_timeout`, so the caller knows which steps are expensive |
| MODP validation | OpenSSL's full public key check, a full-size exponentiation | The range check that RFC 6989, 2.1 requires for safe primes, and a 256-bit exponent. A handshake costs 935 µs, against 182 µs with X25519 |

## When a responder sends on a new child

Sending as soon as the response leaves is simplest. With that one change, 10 of the module's 86 tests fail, and
the simulation fails at its first rekey: the gateway sends on an SA that the peer does not hold yet. If the
response is lost, that lasts until the peer retransmits, which is 4 s for strongSwan. Waiting for the DELETE of the
old child is not enough either, because a peer that restarted without INITIAL_CONTACT never sends one. So a
child waits only while another child covers its selectors and that child's IKE SA still answers.

## Evidence

- **Simulation.** Equal lifetimes without jitter (child 20 s, IKE 30 s), 15% loss, 15% duplication, up to 1.5 s
  of reordering, and a takeover before 20% of the messages. Seeds 1 to 1,000, ten minutes each: after no step did an
  end send on an SA that the other lacked, and no SA leaked. The committed test runs 12 of the seeds.
- **strongSwan 5.9.8**, against the core behind a temporary UDP wrapper that answered a ping every 4 ms through
  ESP. There were 26 cases: both roles with seven suites and rekeys of both kinds from both sides, the four kinds
  of collision, discarded children, and both kinds of reauthentication. In three runs, every case ended with one IKE
  SA and one child. The third run recorded sequence numbers: of about 43,000 pings, only break-before-make
  reauthentication lost any (2), apart from one in flight at the end of a case. In the first two runs, no case
  lacked more than one reply.

## Wrong guesses

- **That a rekey could offer the whole policy.** strongSwan ranks ciphers by its own list, so each rekey by the
  gateway changed AES-256 to AES-128 and each rekey by strongSwan changed it back. A rekey now begins with a
  proposal that has only the current cipher.
- **That only forward clock jumps matter.** After a backward jump, the 1-3 s retry for a discarded child would have
  waited as long as the jump, with the tunnel down. The session now stores the time of its last step.
- **That an invalid public value in a response is a failed rekey.** RFC 6989, 2.5 requires deleting the IKE SA.
- **That an IKE collision ends within one exchange.** If the loser sees the DELETE of the old SA before the response
  to its own rekey, it never learns of its redundant SA. The winner removes that one by timeouts, after about 5.5 minutes.

## Rules that let any controller continue

| Hazard | Rule |
|---|---|
| A retransmitted request reaches another controller | The response bytes are stored with the state |
| Liveness checks are not stored, so the stored message ID lags | Any authenticated request at or above the stored ID is accepted |
| Such a check is replayed from another address | The address is used only after it answers a new request |
| A rollback or takeover repeats an AES-GCM IV | The IV is the shard's epoch and a counter that is outside the session |
| A late IKE_AUTH derives the same ESP keys with new counters | The session lists its last 16 handshakes and refuses those and all older ones |

| The child was created by | The gateway sends on it |
|---|---|
| The gateway's request | When the response arrives |
| The device's request, and no other child covers its selectors | At once, the packets that no other child carries |
| The device's rekey | At the device's next request, normally the DELETE of the old child |
| A new handshake with INITIAL_CONTACT | At once. Older IKE SAs are removed |
| A new handshake without INITIAL_CONTACT | At the device's next request, or when the old IKE SA is deleted or leaves a liveness check unanswered for 1 s |

A handshake that started before the tunnel's previous one was stored may be one that the device has abandoned. Its
INITIAL_CONTACT is ignored, and liveness checks decide which IKE SA stays.

## Timers

| Timer | Default |
|---|---|
| Rekey by the gateway | At a random point in the last tenth of the lifetime |
| Retry of a rekey | 1-3 s after TEMPORARY_FAILURE, 20-60 s after any other refusal |
| Expiry | At the first refused rekey from 1.1 lifetimes on. The expiry of a child also deletes its IKE SA. TEMPORARY_FAILURE counts as a refusal after 200 times |
| Incomplete fragments are discarded | After 143 s |
| Retransmission | After 1, 2, 4 and 8 s, then every 16 s. The IKE SA is removed after the tunnel's `dpd_timeout` |
| A deleted child still accepts packets | 5 s |
| A deleted IKE SA still answers a retransmitted DELETE | 30 s |
| The gateway deletes an SA that the device replaced but did not delete | 3 min |

## Cost

CPU time of the core alone, from `build/release/bin/ike_benchmark` on a shared AMD EPYC VM with OpenSSL 3.0:

| Step | Time |
|---|---|
| Handshake as responder, with serialization: X25519 / P-256 / MODP-2048 | 182 / 137 / 935 µs |
| Cookie response | 4.6 µs |
| Liveness response | 4.1 µs |
| Restore of a session with one child (642 bytes) | 2.6 µs |

Certificates add CPU time on the controllers' thread pool, from the same benchmark. The setup time is from strongSwan's log,
from its IKE_SA_INIT to its installed child, on a local cluster with X25519. The device sends one intermediate, and both
authorities have P-256 keys. Ranges are over three runs, of 20 setups each for the setup time.

| Authentication | Added CPU time | Median setup time | Longest |
|---|---|---|---|
| Pre-shared key | | 14-15 ms | 18 ms |
| RSA-2048, built-in gateway certificate | 1.9-2.4 ms | 21-23 ms | 29 ms |
| RSA-2048, uploaded gateway certificate | 2.2-2.6 ms | not measured | |
| P-256, uploaded gateway certificate | 1.8-2.2 ms | 21-23 ms | 29 ms |
