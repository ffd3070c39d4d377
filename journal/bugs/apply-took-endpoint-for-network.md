# `apply` took an endpoint's routes for a network's

**Found by** an independent model tester of recent fixes.

**How it showed.** A file that changed an endpoint's `routes`, and had a VTEP as a `peer_address`, passed the dry run and was partly applied.

**Cause.** `find_vtep_changes` looked only at the field's name.

**Fix.** It requires a network.

**Test.** `test_routes_of_an_endpoint_remove_no_vtep`.
