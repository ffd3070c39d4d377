# The dashboard misled during outages

**Found by** a review.

| Symptom | Fix |
|---|---|
| Without the store, "Unknown" replaced the reasons that the controller had just sent | Only a failed refresh replaces them |
| A tenant's page said "this attempt changed nothing" | A refused read has its own message |
| "No front end runs" before any data had arrived | That text needs a response |
| "Down" for a second after the controller resumed | Members that only this controller misses give "Degraded". "Down" needs their eviction or withdrawal |
| A sign-in at a hung controller waited without a message | It ends after 5 s, says so, and is repeated |
| A tenant who opened an address with a node filter got only an error | The filter is dropped |

**Cost.** After a real loss of every front end, "Down" appears with their eviction instead of their silence.

**Tests.** `test_outages_show_their_reasons_and_no_invented_state` and `test_tenant_sees_only_itself_until_its_token_is_revoked`. The message for a read and the state after a pause have no test.
