# Generated device files corrupted identities

**Found by** an independent model tester of devices, in release 0.3.0.

**Symptom.** strongSwan sent `O=Acme2c Inc.` for the `peer_id` `O=Acme\, Inc.`, and was refused. So were `Müller` and `A/S`. Libreswan failed with such a name too.

**Cause.** The files had the gateway's own text form of a name, whose escapes and attribute types the devices do not share. Libreswan's line of secrets had it without quotes.
Its file also turned an e-mail address into a key ID. That was suspected too, but a device with such a certificate connected with release 0.3.0's file, because the gateway ignores the type.

**Fix.** A distinguished name is written as hexadecimal DER, `asn1dn:#` or `@~`, with its text in a comment. That also covers the name of an uploaded gateway certificate.
Every other identity keeps its type. Translating the escapes was rejected, because strongSwan's text form has none.

That broke names of over 251 bytes, because strongSwan reads 511 characters of an `id`, as an independent model tester of clients found. Such a name is now written as text if strongSwan can read that,
and an identity that fits in no form gets an error instead of a file.

**Tests.** `test_generated_file_keeps_a_distinguished_name`, `test_name_that_strongswan_cannot_read_gets_no_file`, and `tests/test_libreswan_config.py`.
