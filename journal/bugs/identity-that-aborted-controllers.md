# An identity that aborted every controller

**Found by** an independent model tester of the API.

**Symptom.** A tenant created a user with the `certificate_id` `countryCode3c=KEN, O=Acme, CN=alice`. All three controllers
aborted, and again at each restart. `uniqueIdentifier=7` was stored as `uid=7`, which is read as another attribute.

**Cause.** The API stores an identity as text, with OpenSSL's short names for attribute types. The parser turned each name of up
to three characters into upper case, so `c3` did not parse. A store listener and five places in the device configurations
called `.value()` on that parse. A buffer of 80 bytes also truncated long OIDs, and an OID that OpenSSL refuses to print became empty.

**Fix.** The text has the long name if the short one is ambiguous, which a controller of 0.3.0 also reads. The parser accepts `c3`
and `n3`, so those stored users work. An OID is printed whole, or refused. No reader trusts stored text: an identity that does
not parse matches nobody, `device-config` answers 409 with the field, and the record can be changed or deleted.

Lookup keys keep the short names, because tenants' records store them. So `uniqueIdentifier` and `UID` still match each other.
Treating the record as damaged was rejected: it would hide the user from the API.

**Tests.** `IdentityTest.EveryAttributeTypeIsRefusedOrReadBack` tries OpenSSL's whole table. Also `UserDirectoryTest` and `StoredSettingsTest`.
