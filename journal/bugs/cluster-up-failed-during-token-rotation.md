# `cluster up` failed during a rotation of the API token

**Found by** an independent model tester of the operator's tools. Release 0.3.0 did not have this bug.

**How it showed.** After `credentials renew-api-token`, one controller was stopped, and `cluster up` started it again. The command failed after a minute with
"the token is not valid", and stopped the only controller that had the new token.

**Cause.** It [required an answer from every controller](cluster-up-asked-one-controller.md), and those that had not restarted yet refused the new token.

**Fix.** It skips a controller that refuses the token, as later commands do. At least one must accept it.

**Test.** `test_up_restarts_one_controller_during_api_token_rotation`.
