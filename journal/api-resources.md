# One description of each API resource

## Problem

A tunnel field was written in five places: the parsers of creation and update, the response, the CLI's options and the
CLI's request. An OpenAPI document, filters, `apply` and `export` would have made nine, for about 30 new fields.

## Options

None but the last was built.

1. Generate code from an OpenAPI file. The parsers (`20mbit`, identities, PEM) and the mapping to records would still be
   written by hand.
2. Protocol Buffers' JSON mapping. Records differ from the released JSON in names, units and nesting.
3. A table of fields in C++, each with a parser, a setter, a getter and a field-mask path (chosen).

`apply` needs no comparison code of its own. It merges the parsed fields into a copy of the stored record, and compares each
getter's result before and after, so `20mbit` equals `20000000`, and a key is compared after decryption. The same comparison
lets a tenant send a fixed or operator-only field with its present value, without which its own export could not be applied.

## Decisions

- **Preconditions are decided by the scheduler**, as a store key and revision. A check in the API's controller alone lets two
  updates with one tag both pass, and gives 412 to the repeat of an update that succeeded. The same condition guards a new
  key, whose ciphertext is bound to the tunnel's uid, and a tenant's routes, which are checked against the present VTEPs.
  The condition is a new kind of request, not a new field, which an earlier scheduler would ignore.
- **An entity tag has two parts.** A tag of the settings alone gives 304 for a tunnel that went down. A tag of the whole
  response fails an update because the tunnel moved. A store revision would count other tenants' changes.
- **Tenants cannot create networks.** Any answer to "is this VNI free?" discloses another tenant's network.
- **The audit log is its own table**, with one record for each transaction. The ring of request outcomes would have cost no
  further write, but rebalancing overwrites it, and backups omit it.

## Wrong guesses

- Charging requests by size was not enough. One `apply` of 100 KB counted as 7 requests and made 1,000 changes, so by
  calculation a tenant could have replaced the whole audit log in 15 s. Each change now counts, and requests in progress are limited.
- YAML is not quite a superset of JSON: yaml-cpp refuses the escaped surrogate pairs that Python writes.
