# Ordered generations

## Problem

Two things were random numbers without an order.

- **Which etcd cluster is current.** Members that `store repair --lost` gave up can keep a quorum. A repaired store listed the IDs of the clusters that it replaced, in
  a key and in a file on each disk. Controllers polled every member for that list each second, and held all responses after a stall. A controller that started while the repaired store was down knew nothing, and used the old one.
- **The cluster generation**, whose change restarts every process. A node could not tell which of two was newer, so it stayed in the old one while a hung controller's stream was open, for 30 s.

## The store's generation

It is a number that each repair increments, with the ID of the store's first etcd cluster. A store without the key has number 0, so existing stores and role files need no change.

| Option for a controller that starts alone | Verdict |
|---|---|
| Ask the members | They are what cannot be trusted |
| Keep the number on the controller's disk | Controllers have no state, and a replaced machine would forget it |
| Ask the nodes and front ends | They may have restarted too, and the controller would wait for them |
| `store_generation` in the role file | Chosen. It costs one distribution for each repair |

The setting alone was not enough, because the default lost acknowledged changes. Three rules now hold without it:

- **Polling.** A controller asks every member every 500 ms, and uses no response unless a poll that began within 2 s has ended. So it holds responses after a stall. The repair command returns only after those 2 s.
  Relying on the status poll to reveal a new cluster ID had left the time after a stall open.
- **Reports.** Each control connection starts with the latest generations that its process has seen, and a controller keeps its own across its restarts.
  A reported repair binds until every member answers without it. Its disks are then gone, and a report that bound forever would need every process to stop at once.
- **A survey at the start.** If a member is silent, a new controller serves no API until the front ends in its data have connected, or for 5 s. Tunnels do not wait for that.

The `store` commands used to ask only the members. With the repaired members down, `store backup` then saved the lost members' data, although a running controller knew better.
If a member is silent, a command now connects to each controller for its report. It also asks a member that answers late for its generation, which it used to accept unchecked.
A controller that is still waiting for its store does not listen, so only `store_generation` covers that case.

The store's ID is needed because a number alone would let a disk of a store that was repaired once outrank a new store, which was created after every disk was lost.

A repair from a majority of the disks stays in its etcd cluster, so the number is written once there is a quorum. A lost member's newer log then no longer outranks the repaired members at the next start.
The command used to write it, and one that was killed left a running store with the old number. Now the members write it before they serve any client.

## A paused majority cannot be fenced

Take two members and a controller that are cut off from the third member. In one run, the third is down. In another, an operator has repaired the store from it. The three receive the same
messages in both runs, so they act the same. They must accept changes in the first, or the store would not survive the loss of one member. So they accept changes in the second.
A lease does not help, because they are the majority that would renew it. A further witness only enlarges the group that must be cut off.
The same holds for a controller that starts: if no process that it reaches has heard of the repair, and its role file is unchanged, its inputs equal those of the run without a repair. A file on its own disk would cover only a controller that had seen the repair.
That remainder is an assumption in the manual.

## The cluster generation

It must be unique as well as ordered: a store that starts empty knows no earlier number, and two restores of one backup must not share one, or nodes would keep their state.
So it is the larger of the previous value and the time in nanoseconds, plus 32 random bits. A node leaves its generation for a higher one at once. With a wrong clock and another store, it falls back to the earlier rule, so only time is lost.

Within one store, generations only grow. So a report of a later one proves that the disks are from before a restore or a detected rollback. The controller then discards every SA, and starts a generation above the reported one.
Nodes and front ends used to follow the store back, which erased the evidence. They now stay until that generation exists.
