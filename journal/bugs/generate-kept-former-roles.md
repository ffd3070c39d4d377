# `cluster generate` kept a former role's secrets, and undid a deletion

**Found by** an independent model tester of the operator's tools.

**How it showed.** A machine changed from store member and controller to node. Its directory, which operators copy whole, kept the master key, the API token
and four private keys. Separately, a `metrics_endpoint` that had been deleted by hand returned without `--overwrite`.

**Cause.** The command deleted nothing, and compared only the fields that the edited file had.

**Fix.** It removes the files that it would generate for each role that a machine lacks, except those that another role needs. An edited role file among them
needs `--overwrite`. The comparison covers the fields of both files.

**Cost.** A field that an edited file lacks looks the same whether it was deleted by hand or is new in the inventory. Both need `--overwrite`.

**Tests.** `test_machine_keeps_no_file_of_a_former_role` and `test_manual_deletion_is_not_discarded`.
