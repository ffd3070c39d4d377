# A restore into a full store only said to run it again

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** The error was "the restore has not finished, so run it again", with etcd's "database space exceeded". Each repeat failed in the same way.

**Cause.** The commands that write to etcd directly passed on its message, which names no remedy.

**Fix.** Their common client replaces it with the controllers' message, which names `store repair`.

**Test.** `test_full_quota_is_named_and_one_command_repairs_it`.
