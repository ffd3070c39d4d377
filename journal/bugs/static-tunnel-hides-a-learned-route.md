# A static tunnel that is down keeps its prefix from a BGP tunnel

**Found by** an independent test, which disabled an office's static tunnel and announced the same prefix over a BGP tunnel. The packets were lost, although the manual's first rule preferred the tunnel whose device answers.

**Cause.** The manual omitted a condition. A static tunnel without a `route_priority` owns its prefixes in every state, and no BGP tunnel may send from them.
Otherwise any device that speaks BGP could take another office's traffic whenever that office is offline.

**Fix.** The behavior stays. The order of routes and the description of `is_withdrawn` now state the condition, and what to do when an office moves to BGP.
