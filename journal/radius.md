# Sign-in against the tenant's RADIUS server

## Problem

Release 0.4.0 knew only local users, so a company had to copy each account to the gateway, and had no second factor. The server that knows the accounts is inside the tenant's network.
Tenants reuse addresses, and controllers have no interface in any of those networks.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Client | An own codec and client without I/O, which the tests run on virtual time | radcli has only blocking calls on its own sockets, which cannot reach a tenant's network |
| Source address | The first address of a pool. It is never leased, and the tenant already routes it | A leased host address needs a reservation that can conflict with a live session, and differs after `apply` on another cluster |
| Steering | A /32 route with a reserved value. The steering function maps it to tunnel index 0, which the BPF program and DPDK already pass to the front-end process | A field in each network's entry costs a comparison for every packet, and a new verdict needs a change on each data path |
| A server in an office | The worker passes the packet to a front end as it does for transit, so one place admits and limits all such packets | A second hook on the node would repeat the filter and the rate limit |
| Which controller gets a reply | All of them. The one with the request takes it | Encoding the controller in the port loses the reply to a takeover |
| Takeover of a sign-in | The backup gets the server's replies beside the client's requests, and replays both. Port, identifier and authenticator derive from the handshake's seed, so its request equals the origin's | A snapshot of the conversation would be a second way to restore a sign-in. Sending the earlier requests again fails, because a server uses each State once |
| Dead server or slow person | The first request of EAP needs no person, so it has 9 s. Later ones have `radius_timeout` | One timeout either reports a dead server after 90 s, or ends push approvals |
| Accounting across a controller's death | Every controller queues each Start and Stop, the shard's holder sends it, and the others drop theirs when they see the response | A stored flag costs two more writes for each session |
| The Stop of a session that ends because its servers are removed, or its endpoint deleted | The network keeps the service address for a minute, and controllers keep the endpoint's last version meanwhile | Delaying the change until the Stops are answered must end the sessions before the request is validated, and laptops sign in again meanwhile |
| `Session-Timeout` | The session's reauthentication lifetime, which the IKE core enforces without the store | A timer that deletes the session stops during a store outage, and interrupts a laptop that may continue |
| Groups | A group's routes replace the endpoint's | If they were added, a contractor's group on an endpoint with wide `routes` would restrict nothing |
| Local passwords beside a server | Not used | They would bypass the second factor, and the EAP method would show which names are local |

## What failed

- The backup's acknowledgement of a request arrived after the server's reply, and sent the response a second time. A relayed request's copy now releases nothing.
- FreeRADIUS rejected the tests' usual password, which has a character outside Unicode's basic plane, by MS-CHAP-V2. strongSwan and the gateway's own check agree on it. The RADIUS tests use another.

## Limits

- The backup repeats a request only when the laptop retransmits, and FreeRADIUS keeps a reply for 5 s. So each controller keeps a tenant's last 256 Access-Accepts of other controllers, which covers a push approval. It keeps no Access-Challenge: those follow their request at once, and strongSwan retransmits after 4 s.
- On the direct path, the kernel's budget for packets to the front-end process is divided by VTEP and not by tenant, as for ARP.
