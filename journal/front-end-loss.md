# Losing a front end

A killed front end closes its sockets, and `SO_REUSEPORT` gives its senders to a sibling: 15 to 20 ms of outage. A hung
one keeps them for as long as it hangs. `tests/test_frontend_loss.py` measured every figure here.

## A hung front end on one machine

| Option | Result |
|---|---|
| A watchdog thread | Not built. SIGSTOP stops it too. |
| A POSIX timer that delivers SIGKILL unless it is re-armed | Not built. When all processes stall, every timer expires, and no front end is left. |
| A supervisor process | Not built. It sees one child, so it cannot know whether that is the last. |
| An eBPF socket selector that skips the hung process | Not built. It needs privileges that a local cluster lacks. |
| Siblings watch each other | Chosen. The outage is 1.16 to 1.30 s, for a stopped process or a stopped packet thread. |

The process that kills is running, so one is left, and its clock omits its own stalls. Two could still kill each other
if one stalled for the whole timeout between its decision and its `kill` call, and both calls then coincided.

The timeout is four times `failure_timeout`, because a wrong kill lasts until a restart and a wrong eviction does not.

## A front end that is cut off from the nodes

The first version connected the edge sockets to themselves, which makes `SO_REUSEPORT` skip them, and disconnected them
afterwards. The test showed that traffic never came back. In an experiment with two sockets and 12 senders, the split was
5 and 7 before, and 0 and 12 after the disconnection. The front end now closes its edge and opens a new one. It does so
only while a sibling reaches most nodes, so that some front end always relays IKE.

## Between machines

- One readiness check would withdraw the addresses everywhere when all controllers are down, although tunnels keep working
  then. So only `forwarding` withdraws them, and the other checks are weights.
- keepalived's `track_file` reacts at once, but a hung process cannot write the file. A script polls instead.
- At first nodes also sent through the standby machine. One that had lost its outside link would have answered probes and
  dropped its share, so a standby now ignores probes. The cost is that one machine carries both directions.

## Measured

The longest gap between replies to 200 pings a second, from an office behind strongSwan to a host behind a kernel VXLAN
device. The command is `sudo python3 -m pytest -s tests/test_frontend_loss.py`, in network namespaces on a busy 32-core machine.

| Fault of the front end that has the traffic | On one machine | With keepalived |
|---|---|---|
| Killed | 0.02 s | 0.99 s |
| Process stopped | 1.30 s | 1.29 s |
| Packet thread stopped | 1.27 s | 0.76 s |
| Cut off from the nodes | 0.70 s | 1.60 s |
| Cut off from the controllers | Not measured | 0.32 s |
| One side or its output drops everything | Not applicable | 1.69 s |
| Link to the peers down | Not applicable | 0.40 s |

Each figure is the worst of two to four runs. With keepalived, the phase of its checks can add up to a second. Tunnels
that a node sends through a killed front end lose about 0.3 s, until its probes time out.
