# Tests depended on the calibrated capacity of the machine

**Found by** CI: `test_branch_has_its_addresses_from_its_creation_to_its_deletion[relay]` could not create its fourth tunnel.

**Cause.** The four tunnels commit 20,000 packets/s. The front ends had measured a capacity of 19,219 on a busy machine. The refusal was right, and the test was wrong to need a fast machine.

**The same mistake elsewhere.** The end-to-end tests ran on a build whose calibration reported four times the measured cost. That also failed the deployment tests, three small scenarios, the test of transit, and the demo, whose nodes could not admit its 1,621 tunnels.

**Fix.** The harness gives the front ends of each local cluster and deployment a fixed `capacity`, as the small scenarios now all do if they come near the limit. A front end's `capacity` affects only admission, so no workload or limit changed. The demo and `unusual_traffic` fix their nodes' capacity too. No setting raises the direct path's transit capacity, so that test's offices commit 1,500 packets/s in place of 5,000, with the same traffic. The tests of interface speeds, `make audit` and `make bench` still calibrate.

The steering tests now run as four processes, so only one long ASan test still runs beside the end-to-end tests. Waiting for that one too would take CI over 30 minutes.

**Test.** The same patched build, which is not committed. No committed test can slow the calibration.
