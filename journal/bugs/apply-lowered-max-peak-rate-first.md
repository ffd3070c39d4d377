# `apply` could not lower `max_peak_rate` and `peak_rate` together

**Found by** an independent model tester, as a lead that a model developer reproduced on the real programs.

**How it showed.** The tenant's change was refused, because its tunnel still had the higher rate.

**Cause.** Tenants are applied before their tunnels, which suits only a limit that rises.

**Fix.** If the file changes a `peak_rate` of the tenant, the command sends a lower `max_peak_rate` as a change of its own, after all others. A client of `/v1/apply` needs two requests.
An independent model tester showed that this let a rate above the limit pass. Sending the limit first then failed if a stored rate exceeded it, as a second tester showed.
So the command itself fails each resource with such a rate.

**Test.** `test_apply_lowers_max_peak_rate_with_the_peak_rates`.
