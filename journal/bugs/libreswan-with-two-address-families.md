# Libreswan refused the file of a tunnel with IPv4 and IPv6

**Found by** an independent model tester of devices, in release 0.3.0.

**Cause.** The file had all prefixes in one `leftsubnets` and `rightsubnets`. Libreswan 4.10 pairs each with each, and reads that plural form only in the
family of the outer address (`next_subnet` in its `starterwhack.c`). So several IPv6 prefixes failed over IPv4 even without any IPv4 prefix.

**Fix.** The prefixes of the gateway's family share one connection, as before. Each pair of the other family gets its own, and the header starts them all.
The request is refused if no family is on both sides, or if the other family has more pairs than a tunnel has child SAs.

**Test.** `tests/test_libreswan_config.py`.
