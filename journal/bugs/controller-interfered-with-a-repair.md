# A controller shrank a member and cleared the alarm during `store repair`

**Found by** a review.

**Cause.** Each controller took a file above twice the median for one that a finished repair had missed. That also holds after the command has shrunk two of three members. Up to four clients then defragmented the third.

**Fix.** The command records the members that it skipped, once it has finished. A controller shrinks only such a member, and first claims it by deleting that record, which a full store accepts. A new repair deletes all the records first.

**Cost.** If the controller dies between its claim and its request, the operator must repair again.

**Test.** `test_controller_leaves_a_repair_in_progress_to_its_command`.
