# Moving tunnels back after a repair

After a partition between sites, every tunnel was in one site and stayed there, so that site's loss would have failed over all
of them at once.

| Option | Verdict |
|---|---|
| Even out the domains continuously | Not built. It would undo `tunnel move`, and the moves that relieve hot workers. |
| Remember displaced tunnels in the scheduler's memory | Not built. A partition often moves the scheduler too. |
| Store the domain that a tunnel left in its assignment (chosen) | The repair writes that record anyway. |

A tunnel returns only while its domain has fewer tunnels per node than the present one. Otherwise the first node of a rack
that comes back would get the whole rack's tunnels.

In one run of `scenarios/failback.yaml`, 2,003 tunnels returned in 4 s, 256 every 500 ms. None lost a packet, and the worst
100 ms had 99% of its throughput. No other pace was tried.
