# A second NAT change during a path check ended a live tunnel

**Found by** an independent model tester of the promises.

**Symptom.** A NAT used a second address for 2 s, on which nothing returned, and then a third mapping. The gateway checked only the two dead ones, and removed the SAs at `dpd_timeout`.

**Cause.** A node's reports were ignored during a check, which ends only with an answer.

**Fix.** A new source replaces a check whose request is overdue. A repeated report does not, because an idle MOBIKE device may have announced a newer address since its last ESP packet.

**Tests.** In `PathCheckTest`: `NewPortOfTheVerifiedAddressEndsAnOverdueCheck`, `ThirdAddressReplacesAnOverdueCheck`.
