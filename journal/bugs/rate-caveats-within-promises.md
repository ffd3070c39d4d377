# Caveats about rates that break no promise

A model compared these with the promises, by reading.

| Caveat | Why it breaks none |
|---|---|
| Forged ESP from a device's own address costs that tunnel committed packets on a node that is short of CPU time | Only decryption tells the two apart. The promise is that such a forgery affects that tunnel alone, and P5 assumes a free core for each packet thread |
| A node drops committed packets for 3 s before it lowers its capacity | P5 assumes a free core, and a capacity no higher than the real one. The correction is a promised defence beyond that, and its promise is the 3 s |
| After a scheduler's takeover, a drain is refused although some tunnels have moved | The drain is refused whole: no node is marked, and none may be stopped. Each stored move passed admission and is a planned move, which the scheduler may make at any time |
| With `overcommit: 3`, the worst worker delivers 42% to 44% in a surge | The setting is off by default, and its purpose is to sell more than is reserved. P5 assumes that it is 1 |
