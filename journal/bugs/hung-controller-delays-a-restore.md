# A hung controller delays the nodes after a restore

**Found by** two independent model testers, of the core and of the operator's tools. [Ordered generations](../store-generations.md) have since fixed it.

**How it shows.** With one controller stopped by SIGSTOP, the first node rejoined 30 to 33 s after `store restore`. With that controller killed, it took 1 to 2 s. Nothing stored is lost.

**Cause.** A node leaves its generation only when it has no stream to a controller of that generation. The hung process's kernel acknowledges the node's statuses, so only the node's ping, every 30 s, ends the stream.

**Options.** None of these was built.

| Option | Objection |
|---|---|
| Follow the majority of the controllers | Two controllers on a store that was given up would take the nodes from the repaired one |
| Reopen the other streams at a hello of another generation | One misconfigured controller would interrupt every node ten times a second |
| Ping every 2 s, as front ends do | It should work. Every node would then reconnect after a controller's stall of 3 s, which was not measured with 400 nodes |

**Test.** `test_nodes_reload_after_a_restore_while_a_controller_hangs`.
