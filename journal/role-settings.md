# One definition for each setting

## Problem

`batch_interval` was spelled out in the role's reader, the options of a local cluster, their JSON writer and reader, the role
file's writer, and the command line. The copies had drifted: `workers` ended at 256 in a role file, at 64 on the command line
and in an inventory, and at 1,000 in a scenario. `mtu` started at 1,280 or 1,500.

The inventory had 7 of the roles' fields. An autoscaler therefore needed edits of the generated files, and the next
`cluster generate`, which every procedure of the manual runs, erased them without a message.

## Settings

| Option | Result |
|---|---|
| One header with every setting | Its defaults are needed by most of the program, so each new setting would rebuild all of it |
| A Protocol Buffers schema with reflection | Units, bounds and errors would need a second reader beside `FieldReader` |
| **A constant beside the role's reader, and one table that names the roles** | A new setting is a constant and one line |

The management code keeps values as normalized text, so it needs no member for any setting. Normalized text also tells whether
`cluster up --batch-interval 0.2ms` changes a running cluster.

## The inventory

A table alone would again lack the next field. So the inventory also has a section for each role, which is merged into that
role's files. The role's own reader then checks the result, with temporary credentials, before anything is written.

For files that were edited, keeping the unknown fields was rejected: a removal from the inventory would then have no effect,
and a new controller would lack the autoscaler. **The command refuses, and names the fields.** A checksum in the first line
tells an edited file from one whose inventory has changed. Files of 0.2.0 have none, so they are compared by value, except for
their lists of machines.

## Switches

`ledger_hedging` is deleted; see `ledger-hedging.md`. The other switches that are off by default each have an operator who
needs them: `vxlan_gro`, `raw_esp`, `virtual_addresses`, `edge: xdp` and its generic mode depend on the site, and `overcommit`
and `placement: commitments` on what is sold.
