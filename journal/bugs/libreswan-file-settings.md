# Libreswan's generated file failed with four kinds of tunnel

**Found by** an independent model tester of clients.

| Symptom | Cause | Fix |
|---|---|---|
| Certificate handshakes that the gateway initiated were refused | `authby=rsa-sha2` refuses PKCS #1 v1.5, with which an initiating gateway signs | `authby=rsasig` |
| A device with an ECDSA key never connected | Libreswan signs with RSA if `authby` allows it, whatever its key | The file gives the two lines for such a key, whose type the gateway cannot know |
| With `esp_groups: ecp384`, the first child SA could not be rekeyed | Libreswan rekeys it only with the IKE SA's group | The file has only groups of both lists. If there is none, it disables PFS, or is refused if the tunnel requires PFS |
| Pairs of prefixes beyond the 100th carried nothing | The limit was checked for only one address family | The file is refused |

A first fix kept the order of each list. An independent model tester of it showed that an initiating gateway then got INVALID_SYNTAX without end, so both have the order of `ike_groups`.

**Test.** `test_file_avoids_what_libreswan_cannot_do`.
