# `apply` checked a `peer_address` against the VTEPs before the file's changes

**Found by** an independent model tester of the API's fixes.

**How it showed.** A valid file that moved a VTEP and gave its former address to a tunnel was refused on every attempt. A file with one address as both
passed `--dry-run`, and `apply` then made its other changes.

**Cause.** The first pass and the dry run compare a `peer_address` with the stored networks. A request has resources of one kind, so the controller does not see the file's.

**Fix.** The command refuses a `peer_address` that is a VTEP of the file. If the API refuses one that the file removes from a network's VTEPs,
the command checks that tunnel without the field.

**Limit.** Such an address is checked only when the tunnel is applied. If another network also has it, or it is not public, that tunnel alone fails, as for a conflict.
A client that calls `/v1/apply?dry_run=true` itself still gets the check against the stored VTEPs.

**Tests.** `test_peer_address_may_be_a_vtep_that_the_file_removes` and `test_peer_address_that_is_a_vtep_of_the_file_changes_nothing`.
