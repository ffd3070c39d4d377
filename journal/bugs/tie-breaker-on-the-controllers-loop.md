# Packets waited for a controller's event loop

**Found by** a review of the code.

**Cause.** With nodes in two failure domains, the loss of one makes the tie-breaker the only witness that answers. Each worker then sends it up to 2,000 rounds a second, and delivers no inbound packet until the answer arrives.
The tie-breaker ran on the controller's event loop, and read one datagram at a time. So packets waited behind the failover's own work, and the rounds delayed that work and the controller's heartbeats.

**Fix.** `TieBreakerHost` has the socket and the ledgers, on a thread of its own. It reads up to 64 datagrams at once, and answers each worker once for all of them. The controller's loop passes it keys and seals as tasks, as a node's agent does.

**Cost.** One thread for each controller, which sleeps unless the controller is a witness. The gain under load was not measured.

**Test.** `TieBreakerSocketTest.AnswersAnUpdateWhileTheControllerIsBusy` gets an answer although the controller's loop does not run.
