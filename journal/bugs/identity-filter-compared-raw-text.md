# The list filter `peer_id` compared raw text

**Found by** an independent model tester of clients.

**Symptom.** `tunnel list --peer-id C=KE,O=Acme,CN=office` omitted the tunnel that was created with that text, and returned one with
`CN=office`. `CN=Zoë` found nothing, and `--authentication pks` gave an empty list instead of an error.

**Cause.** The filter compared its text, and each of its comma-separated parts, with the stored spelling. The field `authentication`
did not declare its values.

**Fix.** Both sides are compared by their lookup keys, and text with `=` is one identity. The manual had also promised `fields`, `count`
and `search` for the audit log, usage and exports, which never took them; it now agrees with the OpenAPI document.

**Cost.** A request names at most one distinguished name. The filter parses each tunnel's identity, so a step of the scan covers 16
tunnels instead of 256. Its time was not measured.

**Open.** An independent model tester of the fix found that `keyid:x,y` is split at its comma, and that a list with `keyid:a=b` is read as one identity. The filter has no quoting, and none was added,
since the stored hexadecimal form works (`KnownIssueKeyIdWithASeparatorNeedsItsHexadecimalForm`).

**Tests.** `ListFilterTest`.
