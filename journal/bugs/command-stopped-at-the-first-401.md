# The command stopped at the first 401 during a rotation of the API token

**Found by** an independent model tester of the operator's tools. Release 0.3.0 has the same code.

**How it showed.** While the controllers restart in turn, some accept only the old token and some only the new one. A command failed with "the token is not valid" if the first endpoint that answered had the other token.

**Cause.** The client took every 401 as final, although each controller reads its own token file.

**Fix.** A 401 sends the request to the next controller. If all refuse the token, the error is the same as before. If some do not answer, it lists each controller's result, because one of those might accept the token.

**Cost.** A wrong token takes one request to each controller, and a few seconds if one of them hangs.

**Test.** `ApiServerTest.ClientFindsTheControllerThatAcceptsItsTokenDuringARotation`.
