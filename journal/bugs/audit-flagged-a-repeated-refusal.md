# The audit reported a reused IKE message ID

**Found by** the project's audit, once, on the relay with seed 9127301, in release 0.3.0.

## How it showed

It reported that an IKE SA had reused its message ID. The run's record is not available, so that run's two messages are not known.

## Cause

The check required every IKE_AUTH response with one message ID to have the same bytes. But [two controllers](../handshake-backups.md) can hold a handshake, and a refusal is not
stored. If the origin is paused or killed, the backup answers the retransmission too, with an IV of its own. The audit pauses controllers while revoked laptops try to sign in.
A directed test produces those two refusals on real processes, and the old check reports them with the same words. No key and IV is used twice, and a refusal creates no SA.

Reading found no other way: a response that creates an SA is held until it is stored, and the claim admits one tunnel for each handshake.

## Fix

The check counts two refusals of one IKE_AUTH request as the same response. Their IVs are still checked, and any other pair still violates P1.
The first version also let an acceptance and a refusal pass. An independent model tester judged that too weak, and a stored session does remove both holders' entries.

## Tests

`tests/test_refused_handshake.py`, and `test_two_responses_with_one_message_id` in `tests/test_audit_checks.py`.
