# A dead front end kept its sibling out

**Found by** an independent test's reading of the code. A unit test confirmed it.

**How it showed.** One front end of a group was held down because it missed some nodes, and then the other died. The group had no running member for as long as those links were broken.

**Cause.** A group's last member is evicted only if no node hears the group, and the nodes heard the one that was held down. That one returned early only to a group without any member.

**Fix.** A member that is silent to the scheduler no longer keeps a sibling held down.

**Cost.** If the last member is only paused for over 0.6 s, a front end that reaches only some nodes replaces it.

**Test.** `MembershipFailureTest.HeldDownFrontendReplacesTheLastMemberOfItsGroup`.
