# Loading Libreswan's regenerated file stopped prefixes that worked

**Found by** an independent model tester of the documented limits. After `network add-route`, the commands in the new file's header left three of four pairs of prefixes without traffic,
while the tunnel showed `up`. Release 0.3.0 has the fault too.

**Cause.** The header had only `ipsec auto --start NAME`. Libreswan names the connections of two prefixes `NAME/1x0` and `NAME/2x0` for one route, and `NAME/1x1` to `NAME/2x2` for two.
So the old ones stayed loaded and kept their kernel policies. The file's own `NAME+N` connections, for the other address family, also outlived their prefixes.

**Fix.** The header first deletes every connection of the tunnel that `ipsec auto --status` lists, which is none on a first load. A plain `ipsec auto --delete NAME` would miss `NAME+N`,
whose earlier count the gateway does not know.

**Cost.** A reload interrupts the tunnel for a new handshake, 2 to 4 s in an emulated guest.

**Test.** `test_regenerated_file_replaces_the_loaded_connections`.
