# An orderly stop of a relay front end lost packets

**Found by** an independent model tester of the operator's tools.

**How it showed.** After SIGTERM to one of two front ends that share their ports, each flow that the kernel had given to it lost 30 to 90 ms of packets.

**Cause.** The front end stopped reading, and then closed its sockets one by one. Until each close, the kernel kept filling that socket, and then discarded its queue.
Raw ESP had no receiver from the close until the sibling's next attempt to take the lock, up to 200 ms later.

**Fix.** Before it closes them, the front end connects each socket to its own endpoint, because `SO_REUSEPORT` never selects a connected socket. It also releases the lock for raw ESP, and forwards for 0.4 s more.

**Cost.** A stop with a sibling takes 0.4 s longer. For part of that time both receive raw ESP, and the nodes count the second copies as `replayed`.

**Test.** `test_stop_of_a_relay_loses_no_packet`.
