# `cluster generate` left an obsolete `bird.conf`

**Found by** a model reviewer, by reading.

**How it showed.** The file stayed after `addressing` changed from `bgp` to `local`.

**Cause.** Only the loss of a role removed files.

**Fix.** An unneeded `bird.conf` is removed if it has the generated first line.

**Test.** `test_end_of_bgp_addressing_removes_only_generated_bird_files`.
