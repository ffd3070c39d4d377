# An idle front end dropped the packet that woke it

**Found by** a model developer, who ran the store's tests with a `failure_timeout` of 20 s to expose their races.

**How it showed.** A device's IKE request got no response, in 2 of 48 attempts. The front end counted it as `thread_stalled`.

**Cause.** A front end's packet thread discards its input after 2 s without progress. When idle, it sleeps until its next heartbeat, which
is a quarter of `failure_timeout` away. From 8 s on, that sleep could count as a stall.

**Fix.** A packet thread sleeps for at most half of its stall timeout. The cost is one wake-up a second.

**Test.** `PacketThreadStallTest.IdleThreadMakesProgressBeforeADistantDeadline`.
