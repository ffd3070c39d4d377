# Identities are parsed strictly, once, and folded by RFC 4518

## Problem

The parser of distinguished names guessed. `CN=office; O=Acme` and a name with one attribute on each line became one long `CN`, and a `+` before an
unknown type joined the value. Each was stored without an error, and the device was refused later with `identity_mismatch`. Only ASCII
letters were folded, so `CN=ZOË` did not match `CN=Zoë`. And stored text was parsed again at each handshake, so any change of the parser
changed what stored tunnels meant.

## Parsing

| Option | Result |
|---|---|
| More rules in the lenient parser | Each earlier rule had a counterexample |
| `ldap_str2dn` in its lenient mode | Of 41 sample inputs, it took a line break for a part of the value, read `"a\2cb"` as `a2cb`, dropped `;lang-de` from a type, and refused `OID.2.5.4.5` |
| Its DCE mode for `/C=KE/O=Acme` | Refuses a comma in a value, and takes `+UID=7` for a part of the value |
| Its RFC 4514 mode, after one pass that rewrites separators and quotes | Chosen |

RFC 4514 allows `=` in a value, so `CN=office O=Acme` is valid, and is never what its author meant. The pass therefore counts the unescaped
`=`, and the name is refused unless that is the number of attributes. The cost is that `E=vpn+1@example.com` now needs quotes. libldap brings
GnuTLS and SASL into the process, although only the parser is called.

`S` is the state for Windows and the surname for strongSwan. It is read as the state, because certificates of devices rarely have a surname,
and the tunnel shows the result.

## Folding

ICU's profile for RFC 4518 is fixed at Unicode 3.2, so stored lookup keys do not change with the library. The RFC removes control characters,
which would make `ad\00min` match `admin`, so a value with one is compared by its bytes.

## Storing

Records hold the type and the bytes, so a later parser cannot change what a stored tunnel means. Keeping the text and only tightening the parser
was built first. It needed a conversion of its own at once, because `192.168.001.010` had been a domain name and was now an error.

## Related faults that the same search found

- OpenSSL picks an issuer by name and `authorityKeyIdentifier`, and never tries another. That refused a device whose authority was renewed with a
  new key under the old name (if the certificate has no key identifier), or with the old key under a new serial number (if the identifier has the
  serial). The issuer is now the one whose key verifies the signature.
- A refusal before IKE_AUTH names no tunnel, so IKEv1 and unimplemented algorithms left no event. They are now recorded for the tunnels without
  an IKE SA whose `peer_id` or `peer_address` is the source. Any tenant can claim an address, so these events say nothing that the device sent.
- A list filter took commas as separators unless the text had an `=`. Refusing a key ID with a comma as ambiguous would have made it unsearchable
  by its own text, and reading it as one value would have changed the meaning of `keyid:a,keyid:b`. A single value now matches both ways,
  and repeated parameters are exact.
