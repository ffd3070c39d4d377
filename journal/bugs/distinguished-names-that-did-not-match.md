# Distinguished names that were accepted but did not match

**Found by** an independent model tester of clients. In each case the API accepted the identity, and the device was refused.

| Case | Cause | Outcome |
|---|---|---|
| A `directoryName` among the alternative names | Only DNS, e-mail and IP names are read | Open |
| `CN=a+UID=7` | It was read as one value | Fixed: a `+` before a known type separates attributes. Stored names have `\2b` for a plus sign, so none changes |
| `CN=a+T=x`, from an independent model tester of that fix | OpenSSL has no type `T`, `Title` or `OID.2.5.4.5`, so the `+` stays in the value | Open (`IdentityTest.KnownIssueUnknownTypeAfterAPlusSignIsPartOfTheValue`). Refusing it would refuse values that 0.3.0 accepted |
| `CN=Zoë` for the identity `CN=ZOË` | Lookup keys fold only ASCII letters | Open |

That tester also applied the file that had created `CN=a+UID=7` under 0.3.0, which changed the identity to two attributes. The new reading stays, because it is that of RFC 4514 and of
OpenSSL's output, and the changelog has the upgrade step.

Matching directory names in `check_identity` was built and dropped. Configured with such a name, strongSwan 5.9.8 authenticated with the
certificate's subject instead, and was still refused. So the change would have widened authentication with no device to test it.

Folding other letters changes lookup keys. Those of verified identities are stored, so releases would disagree during an upgrade, and
two stored users or tunnels that differ only in such a letter would become duplicates. That needs a migration, which was not built.

An e-mail address with an apostrophe stays refused, because controllers of 0.3.0 could not parse the stored text. Written as `keyid:`,
it has the same lookup key, and the manual now says so.

**Tests.** `IdentityTest.PlusSignSeparatesAttributesOnlyBeforeAType`. For the open cases, `IdentityTest.KnownIssueLetterCaseMattersOutsideAscii`
and `CertificateAuthTest.KnownIssueAlternativeDirectoryNameIsNoIdentity`.
