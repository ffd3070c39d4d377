# The command printed stale data as current

**Found by** an independent model tester of the API and the command, in release 0.3.0.

**Symptom.** With the role file's token and only controllers that had lost the store, `export --secrets` and `tunnel list` exited with 0 and
no message. Both omitted an acknowledged tunnel, and the export had a replaced key.

**Cause.** `ApiClient` fell back to a response with `Ipsecgw-Stale`, and dropped that mark.

**Fix.** The command's client refuses stale data by default: `export`, `device-config`, `gateway-ca`, `usage` and `audit list` fail, and a drain
keeps waiting. The commands that show status print it with a warning, because an operator needs them most during such an outage.

**Test.** `tests/test_stale_output.py`.
