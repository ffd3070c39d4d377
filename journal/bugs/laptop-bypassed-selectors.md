# A laptop with a default route reached routes that the selectors exclude

**Found by** an independent model tester of clients.

**Symptom.** With the selector 10.2.0.0/16 and an endpoint with the route 0.0.0.0/0, a laptop exchanged packets with the network's route 10.3.0.0/24.

**Cause.** An endpoint's routes replace the network's selectors in the child SA, and the node got the latter only for [offices with transit](transit-bypasses-selectors.md).

**Fix.** It gets them for laptops too.

**Cost.** An endpoint's route outside the network's configured selectors stops carrying packets with the upgrade.

**Test.** `NetworkIndexTest.SpecOfALaptopHasTheConfiguredSelectors`.
