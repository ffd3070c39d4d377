# Three legs of `diagnose` gave wrong answers

**Found by** an independent test, and a review of the manual.

| Symptom | Cause | Fix | `TunnelDiagnosisTest` |
|---|---|---|---|
| `device ok` for an idle office without power | The leg repeated the tunnel's state | It is `ok` only if the device answers a probe or is sending. Otherwise it is `unknown`, because some working devices answer no probe | `SilentDeviceIsOkOnlyWhileItSends` |
| With a wrong subnet, it printed 600 characters of proposals and not the subnet | It took the last event, which is the device's refusal of the gateway's own request | It takes the gateway's refusal that precedes those. A refusal of selectors no longer lists proposals | `DeviceLegNamesWhatTheDeviceHasRequested` |
| `vtep failed` for a working router that answers no probe | One tunnel without return traffic counted as proof | It fails only if no VTEP answers, and no packet of the network has ever arrived from one | `SilentVtepFailsOnlyIfItHasSentToNoTunnel` |

A router that answers no probe and has never sent anything cannot be told from an absent one, and still fails the leg.

**Cost.** A diagnosis with silent VTEPs reads the totals of the tenant's tunnels.

**Still open.** The state of such an office stays `up` until its next rekey or a packet from the network, because a tunnel with default fields has no idle check.
A default `dpd_delay` was considered and not built: it would replace the check after 30 s of unanswered packets, and its checks would share one queue with those that move routes.
A fix needs a separate report from the node, which the shard ignores for laptops and while that queue has a backlog.
