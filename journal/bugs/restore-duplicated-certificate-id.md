# A restore gave one `certificate_id` to two users

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a backup, alice was deleted and bob got her `certificate_id`. A plain restore brought alice back as revoked, with that identity. bob's sign-in was refused with "user 'alice' is revoked".

**Cause.** The restore kept each surviving user's current identity and each deleted user's old one, without the API's check that they differ.

**Fix.** A deleted user is restored without an identity that a surviving user has. Surviving users cannot collide with each other, nor can deleted ones, since each set comes from one valid state.

**Test.** `RestorePlanTest.DeletedUserLeavesItsCertificateIdToTheCurrentHolder`.
