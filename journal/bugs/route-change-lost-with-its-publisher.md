# A route change around a controller's death never reached a front end

**Found by** an independent test of BGP under faults. The store was healthy, and a planned restart was enough.

**How it showed.** A front end kept a tunnel's old routes, or kept sending to a primary tunnel that was down, until that tunnel next changed. The API showed the right routes.

**Cause.** A front end's new publisher sends the changes after the revision that the front end has. A session's change reaches the controllers before the store, and was recorded under the revision of that moment.
When the store's copy followed, nothing differed, so it was not recorded again. A front end with that revision, whose publisher had died before sending the change, never got it.

**Fix.** A session is recorded again when its stored copy arrives. That sends nothing to the present subscribers.

**Cost.** A resumed stream also has the tunnels whose sessions were stored since the front end's revision.

**Test.** `NewPublisherSendsASessionChangeThatItHadBeforeTheStore`.
