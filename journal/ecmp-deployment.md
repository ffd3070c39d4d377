# Spreading traffic over all front ends

## Problem

keepalived gives a group's addresses to one machine, so a second adds no capacity. Routers can spread flows over many, if a front
end that cannot forward stops being announced. BFD shows only that the machine and its link work.

## Withdrawing a front end

Only the last option was built.

| Option | Verdict |
|---|---|
| BGP and BFD in the front end | Two more protocols to maintain. |
| A TUN device that the front end holds, and BIRD watches | It vanishes when the process dies, but not when it hangs. |
| An address with a lifetime that the front end renews | The kernel counts whole seconds, and a relay would need `CAP_NET_ADMIN`. |
| A service that reads the health check and calls `birdc` | Chosen. It reuses keepalived's check. |

The front end needed no change: it treats the routers as a load balancer, and so fails its check for 3.6 s before it exits. Its probes of
outside links go to the shared address and so test nothing. BFD replaces them, but misses a filter that passes BFD and drops ESP.

## Measured

One run each of `tests/test_direct_deployment.py`, at a load average of about 70:

| Event | Result |
|---|---|
| A front end is killed, hangs or loses a link, and a node loses its router | Worst outage 1.3 s |
| Every front end and node changes to the relay and back, behind ECMP | No packet lost |
| 0.2.0 with keepalived is upgraded, and changes to the direct path | No renegotiation. 296 packets lost, all around the four restarts of front ends |

The last first lost 1,379 packets. The documented procedure restarted the next front end as soon as the cluster listed the previous one,
whose keepalived had not yet noticed. It now waits for that. VRRP's skew time remains, so the test declares each restart as a fault.

## Privileges

The test runs each role with only the capabilities of its unit. Removing any one of `CAP_BPF`, `CAP_PERFMON`, `CAP_NET_ADMIN` or a node's
`CAP_NET_RAW` stops the role at its start. `CAP_PERFMON` was not in the design: the verifier refuses both programs without it. Without
`CAP_IPC_LOCK` a node runs, but its workers exceed the default limit of locked memory and send without AF_XDP. Under `strace`, `bpf` was
the only call outside systemd's `@system-service`. The units were not run under systemd itself.
