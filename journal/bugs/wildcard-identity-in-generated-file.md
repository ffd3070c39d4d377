# strongSwan read some identities of a generated file as wildcards

**Found by** an independent model tester of clients, as a lead.

**Symptom.** A tunnel with the `peer_id` `0.0.0.0`, `::` or `1.2.3.4-5.6.7.8` could not connect with its generated file.

**Cause.** strongSwan takes the first two for `%any` and sends its own address, and takes the third for an address range.

**Fix.** The file states the type of such an identity. Refusing them in the API would have left stored tunnels broken. Libreswan's file was not examined.

**Test.** `test_generated_file_has_no_wildcard_identity`.
