# Address changes while nothing can verify them

## Problem

A review of the documented limits listed this as a leak: while no controller answers, a node sends all of a tunnel's traffic
to the source of its newest authentic packet. The holder of the keys can forge that source. The brief also requires established
tunnels to work without controllers, and a NAT may change a device's address at any time.

## Why no rule gives both

A device that has moved and a key holder that forges its source can send the same bytes. Only a challenge that goes to the new
address alone tells them apart, and the only one that every device must answer is an IKE request.

| Option | Verdict |
|---|---|
| Keep the limit of three times the received bytes | The earlier rule. A TCP download got a tenth of what it needs for the whole outage ([promise-audit.md](promise-audit.md)). |
| A larger factor | TCP needs about 30, which is a useful amplifier already, and a device that only receives still stalls. |
| A longer timeout | It delays the forger and the honest device equally. |
| Limit the address to the committed rate | It bounds the leak and does not close it, and takes the peak rate from each honest device. |
| The node sends an IKE request | It needs the IKE keys and a message ID. Without the store, a controller could use that ID for another request. A device that ignores COOKIE2 needs a whole rekey. |
| A controller gives the node an encrypted request in advance | With a window of one, each request of the controller must first revoke it or send it, also from a node that is cut off. It still covers only devices that return COOKIE2. |
| An ICMP echo with a nonce inside the tunnel | The gateway has no inner address, and firewalls and selectors drop echoes. Silence would prove nothing, so the choice returns. |
| Suspend the limit while reports have no answer (release 0.4.0) | See below. |

## Why release 0.4.0 suspended the limit

- During the outage the node does what RFC 7296, section 2.23, describes for a host that is not behind a NAT: it sends to the
  source of the last validated packet. The check at other times is an addition to that.
- The third party receives only ciphertext of the forger's own tunnel, within that tunnel's rate limits.
- A replay moves nothing, because only a new highest sequence number changes the destination. Someone on the path who delivers a copy
  first holds the traffic until the device's next packet.
- A device cannot cause the suspension by withholding its proof: the controller answers the node's report whatever the device does.
- The suspension verifies nothing. The first answer restores the limit, and traffic returns to the verified address.

What remained was that
a key holder who can forge sources could flood a third party for as long as the controllers or the store are down or stalled.

## Attempts

`test_unverified_address_is_limited_without_controllers` showed the leak. Two builds never suspended the limit, with factors of 3 and 100. Each passed that test, and failed both cases of
`test_unverified_address_is_limited_only_while_it_can_be_verified`: a device that moved and then only received did not get its traffic.

No rule for the node passes both for the right reason. In each test the node has one authentic packet from a new address, silence from both addresses, and no controller.
One requires 20 packets in a row at that address, and the other fewer than 20 in all. They differ only in whether that packet came before the outage, which a forger can choose too.

## Decision

The limit always applies. A leak to a third party is a wrong answer, and a slow tunnel during two simultaneous faults is not.
The test that required the suspension now requires the limit through the same outages (`test_unverified_address_stays_limited_through_an_outage`).

| A device's mapping changes while no controller answers | Result |
|---|---|
| A new port of the same address | No limit |
| A new address, and the device sends at least a third of what it receives | No loss |
| A new address, and the device mostly receives | It gets its saved credit, and then three times what it sends, until a controller verifies the address |

Packets from the verified address now earn credit too, as in RFC 4866. An active device therefore moves with up to 256 KiB instead of 8 KiB,
which covers more of the verification's round trips. The amplification factor stays 3.

Not built: an inner echo request with a nonce could lift the limit for those devices whose hosts answer it. Silence would leave the limit in force.
