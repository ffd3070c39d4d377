# Tunnels stayed `up` after every node had died

**Found by** an independent model tester of the API, in release 0.3.0.

## How it showed

All front ends were killed, and then all nodes. 24 s later every tunnel was still `up`.

## Cause

`state` came only from stored records, and a node's record says that it failed only after an eviction. With no member left to report a node, the scheduler
cannot tell their deaths from its own isolation, so it rightly evicts nobody.

## Fix

A tunnel is `recovering` also while the answering controller does not hear its node. That is the evidence by which `node list` already says `unresponsive`: 2 s of silence.
A controller that has just started or become reachable gives nodes 5 s to connect. Tunnel lists, their filter, `tunnel events` and `tunnel diagnose` share the function.

Evicting the silent nodes was rejected. If only the control network is down, they still forward, and an eviction would cost every child SA.

## Cost

While a node forwards without any path to that controller, its tunnels are shown as `recovering` although they carry traffic. The controller cannot know which case holds.

## Test

`tests/test_tunnel_state.py`, which times out on 0.3.0.
