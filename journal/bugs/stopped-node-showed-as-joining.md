# A node that the autoscaler had stopped showed as joining

**Found by** an independent model tester of the operator's tools.

**How it showed.** Each scale-in made `is_operational` false for 1.6 s, with "node 'node-5' is joining".

**Cause.** No owner is admitted while its name is stopping. When that phase ended, the stopped process's last status was still recent, and admitted one.

**Fix.** The end of that phase counts as a change under the name, so only a status that answers a later directive admits an owner.

**Test.** `MembershipJoinTest.LastStatusOfAStoppedNodeAdmitsNoOwner`.
