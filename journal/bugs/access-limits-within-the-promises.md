# Admitted limits of access that break no promise

**Found by** a model's reading of this journal against the promises.

| Limit | Why it is no bug |
|---|---|
| Tokens that a deleted token created stay valid | The promise is that deleting a token revokes that token. A token is often replaced by creating its successor with it, which a cascade would revoke. The audit log names each creator |
| A session survives a new password or a stale CRL | Both are the documented behavior. `is_revoked` and a new CRL end sessions at once |
| Over 500 TLS handshakes a second from one address crowd out that address's new connections | No authenticated connection is displaced, and connections and memory stay bounded. Before TLS, clients behind one NAT [look alike](../listener-limits.md#limit) |
| etcd's ports have no connection limit | They are on the trusted internal network, and belong to no controller |
| A tenant can confirm a guess of another's key | No key reaches the tenant that it does not already have. IKE confirms the same guess without a token, and a key has at least 16 bytes. The refusal is what keeps a device out of [the wrong tenant](../shared-credentials.md) |
| A tenant can measure spare capacity, or time the use of a `peer_id` | Neither is another tenant's packets, keys or configuration. Any admission control reveals whether a request fits |
| A handshake restarts if both of its controllers die | The promise covers one controller's failure, and nothing was acknowledged yet |
| A handshake restarts if 17 later ones of its claim bucket overtake it | Nothing was acknowledged, and the device retries. The probability is [about 0.2%](../handshake-backups.md#claims) for the last of 60,000 concurrent handshakes. Refusing is what keeps one key out of two SAs |
