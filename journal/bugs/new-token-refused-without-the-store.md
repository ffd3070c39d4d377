# A controller without the store called a new token invalid

**Found by** an independent model tester of the API and the command, in release 0.3.0.

**Symptom.** A controller that had lost the store answered a token that was created afterwards with 401. The command took that for final, and did not try the other two.

**Cause.** The server waited for its mirror before it refused an unknown token, but ignored that the wait had failed.

**Fix.** A token that an unsynchronized mirror lacks gets 503, in both places that look it up. So a wrong token also gets 503 during an outage.

**Test.** `ApiServerTest.ControllerWithoutTheStoreDoesNotRefuseANewToken`.
