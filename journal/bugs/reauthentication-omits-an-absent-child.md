# A reauthentication omitted a child SA that was absent at that moment

**Found by** an independent model tester of the fixes for [children within a wide selector](reauthentication-dropped-narrow-children.md).

**Symptom.** A passive strongSwan had the children 10.1.0.0/24 and 10.1.2.0/24 within the tunnel's 10.1.0.0/16. It deleted the second in the 1 to 3 s before the gateway reauthenticated.
That prefix stayed unreachable through two more reauthentications, on both data paths, while the tunnel showed `up`. Nor does a reauthentication find a child that was added to the device's file.
A deletion directly after a reauthentication is repaired.

**Cause.** `replace_deleted_child` plans the replacement on the old IKE SA, and `reassign_orphaned_plans` passed only optional plans to the next one.
`plan_narrowed_siblings` reads only established children, and any of them suppresses the request for the remaining addresses.
That suppression, which spares OpenIKED a loss at every reauthentication, introduced the fault. Release 0.3.0 never creates the second child.

**Fix.** When an IKE SA ends, all its plans and its unanswered request for a child pass to the next one, as optional plans with the PFS group of its children.
A plan for all prefixes does not, because each handshake requests those, and a device that narrows it would add a duplicate. Reading the old plans in `plan_narrowed_siblings` would have covered only the gateway's own reauthentication.

**Cost.** The child returns 5 s after the old IKE SA ends. A prefix that the device refuses is requested once more after each of its handshakes.

**Limit.** A reauthentication still does not look for a child that was added to the device's file, since that request costs OpenIKED packets. The device can start it.

**Tests.** In `PolicyEnforcementTest`: `ReauthenticationRestoresAChildThatWasJustDeleted` and `ReauthenticationRestoresAChildWhoseRequestIsUnanswered`.
