# A process crashed while it exited

**Found by** a model developer, in the kernel's log of a busy host that ran many clusters.

**How it showed.** Five processes ended with a segmentation fault or a protection fault in 30 minutes, four of them in gRPC's thread
`event_engine`. The log does not name their commands. The work is done when this crash occurs, so its effect is the exit status: a role
that is stopped counts as failed, as can a command that calls the store, such as `store status`. Any test of such a status could fail by chance.

**Cause.** gRPC is never shut down, because that delays each exit by a second, so its threads outlive `main()`. One of them starts a
TLS handshake when a reconnection is due, while OpenSSL's exit handler frees the library's locks. With that thread delayed in
`RAND_bytes_ex()` until the exit, 6 of 6 stopped nodes crashed, at the same instruction as three of the five.

**Fix.** Each program that uses gRPC initializes OpenSSL before `main()`, without that handler. None of 6 nodes then crashed. It has no cost.

**Test.** `GrpcChannelDeathTest.OpenSslStaysUsableWhileTheProcessExits`.
