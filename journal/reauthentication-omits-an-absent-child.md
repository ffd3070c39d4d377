# A reauthentication omits a child SA that is absent at that moment

**Found by** an independent model tester of the fixes for [children within a wide selector](reauthentication-dropped-narrow-children.md).

**Symptom.** A passive strongSwan had the children 10.1.0.0/24 and 10.1.2.0/24 within the tunnel's 10.1.0.0/16. It deleted the second in the 1 to 3 s before the gateway reauthenticated.
That prefix stayed unreachable through two more reauthentications, on both data paths, while the tunnel showed `up`. Nor does a reauthentication find a child that was added to the device's file.
A deletion directly after a reauthentication is repaired.

**Cause.** `replace_deleted_child` plans the replacement on the old IKE SA, and `reassign_orphaned_plans` passes only optional plans to the next one.
`plan_narrowed_siblings` reads only established children, and any of them suppresses the request for the remaining addresses.
That suppression, which spares OpenIKED a loss at every reauthentication, introduced the fault. Release 0.3.0 never creates the second child.

**Open.** No fix was attempted. The one to try: treat the old IKE SA's planned children, and its request in flight, as siblings too.
Finding a newly configured child also needs the request for the remaining addresses, omitted only for a device that has answered one with a duplicate child.

**Test.** `PolicyEnforcementTest.KnownIssueReauthenticationOmitsAChildThatWasJustDeleted`, which is expected to fail.
