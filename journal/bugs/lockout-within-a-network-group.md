# A stranger could lock a user out of a group of networks

**Found by** a model's reading of this journal against the promises.

**Symptom.** After 20 wrong passwords, a user signs in from a new address only with the two exempt attempts of its group of networks. A stranger in another network of
the same one of 256 groups used those up. The user's last four addresses and its certificate still worked.

**Cause.** Every failure was charged to the group, also one that the user's limit had allowed. The charge had no bound either: 20 failures took the group's attempts for 76 hours instead of 4.

**Fix.** A group is charged only for attempts beyond the user's limit. Each network has a count of its own, and only its first two failures can be exempt. A network that fills the user's limit
has spent those, and then regains them no faster than its group does. The bound on guesses is unchanged.

**Cost.** One more bucket for each network with a failure, in the same record format. These are the first to be dropped from a full record, which gives a guesser nothing.

**Second fix.** A stranger with two networks could still fill the user's limit from one, and use the group's attempts from the other. With a group for each IPv4 /16, a botnet would get 131,072 guesses of one password instead of 512.
So the groups are gone instead: all networks share their 512 attempts, which return at the same total rate. Each network still has only two, and one every 4 hours, so 255 networks cannot use them up.

No design with this bound and two attempts for each network does better. The gateway cannot tell the user from a stranger before it has checked a password, so it must refuse the 257th network.

**Cost.** Any 256 networks now lock the user out of every new address. Before, 256 random ones covered about 63% of the groups. The shared bucket is stored as group 0, and the fullest group of an older record sets its level.

A full record at first dropped the networks' buckets before the shorter ones of single addresses, so a restart renewed their attempts and 240 networks sufficed, as an independent model tester of the fix showed. It now drops those that drain soonest.

**Tests.** In `PasswordThrottleTest`: `RestartRenewsNoExemptAttemptOfNetworksWithSeveralSources`, `OneNetworkCannotLockUserOutOfAnother`, `TwoNetworksCannotLockUserOutOfAThird`, `FewerThan256NetworksCannotLockUserOutOfAnother`,
`NetworkRegainsAnExemptAttemptFourHoursAfterTwentyFailures`, and `LimitsOneUserOverAllNetworks` for the bound.
