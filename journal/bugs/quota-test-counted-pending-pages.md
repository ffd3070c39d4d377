# The test of the store's reserve failed now and then

**Found by** CI: `test_api_leaves_the_end_of_the_quota_to_tunnels` waited 30 s for a refusal that never came.

**Cause.** The test wrote values of 400 kB until etcd's `etcd_mvcc_db_total_size_in_use_in_bytes` exceeded 90% of a 20 MB quota. That metric includes the pages that a commit has
replaced, until a later commit releases them. In one of six probes, it fell from 18.13 MB to 16.54 MB with the next small writes, so the controller was right to accept them.
In another, those pages grew the file beyond the quota. The periodic compaction could also have discarded the values, in a run of over a minute.

**Fix.** The test counts the bytes that it wrote, 90% of the quota, which are a lower bound of the used size. Its values shrink to 20 kB, and its members keep history for an hour. Its assertions are unchanged.
