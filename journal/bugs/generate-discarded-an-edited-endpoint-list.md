# `cluster generate` discarded a manual edit of an endpoint list

**Found by** an independent test.

**Cause.** The check of an edited role file exempted `members`, `controllers` and `store_endpoints`, because they change whenever the inventory gains or loses a machine.

**Fix.** Such a list may differ from the new one only if it equals that of a role file with a valid checksum, which shows what the previous inventory gave. A second checksum in the file would not survive a tool that drops comments.

**Cost.** If every file with that list was edited and the machines change too, the command needs `--overwrite`.

**Test.** `test_manual_edit_of_an_endpoint_list_is_not_discarded`.
