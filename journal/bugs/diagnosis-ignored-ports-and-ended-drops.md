# Coverage ignored ports, and the diagnosis blamed drops that had ended

**Ports.** A child SA that the device narrowed to one port counted as covering its prefix, so `coverage` was `full`. Only selectors for every protocol and port count now.
The gateway still requests no further child SA for such a prefix, because the device would narrow that one too.
Test: `ChildThatIsNarrowedToOnePortLeavesItsPrefixMissing`.

**Drops.** The leg `drops` failed for 2 minutes after the last drop, a time that covered the lag of the stored totals in the largest cluster. That lag is now estimated from the number of tunnels
and the scheduler's write rate. Drops that are missing from the last 7 s of the totals are listed as ended, with their age, and fail nothing.
Test: `test_route_without_a_child_sa_is_named_until_the_device_accepts_it`.
