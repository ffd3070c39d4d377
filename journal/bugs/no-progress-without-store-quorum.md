# No failover, rekey or handshake without a store quorum

**Found by** a review of the manual's caveats. It breaks no promise, so nothing changed.

P3 assumes one fault at a time, and a lost quorum takes two. The manual promises only that established tunnels keep forwarding then, which
`test_quorum_loss_refuses_changes_and_then_converges` checks. A failover that no quorum has stored could be repeated on the other side of a partition, which would break P1.
Members also wait for one that does not answer, because [only it may have the latest writes](../store-member-start.md).
