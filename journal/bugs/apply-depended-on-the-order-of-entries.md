# `apply` refused a valid file in another order

**Found by** an independent test.

**How it showed.** A file added a redundant tunnel before the entry that gave the existing one its `route_priority`. The first run failed, and a second succeeded.

**Cause.** Each resource was tried once, although a later update can free what an earlier entry needs.

**Fix.** The command sends the conflicts of each kind of resource again, for as long as updates succeed. A dry run does the same. Sending updates before creations would not have ordered two updates.

**Cost.** The audit log shows each refused attempt. Entries that block each other, such as an exchange of prefixes, still fail.

**Test.** `test_order_of_the_entries_does_not_matter`.
