# The YAML parser

## Problem

yaml-cpp 0.7 accepted files that are not YAML. A string without its closing quote took the rest of the file, so later tunnels
vanished and `apply` succeeded. Our own code added to that: it ignored tags, took `psk: #abc` for an omitted key, replaced the
byte 0x0D inside UTF-16 characters, and quoted the offending line, secret included. The emitter changed U+FFFE.

## Options

Both of Debian 12's other parsers read 22 chosen inputs, and 30,000 random scalars in five styles.

| | libfyaml 0.7.12 (YAML 1.2) | libyaml 0.2.5 (YAML 1.1) |
|---|---|---|
| Quoted scalars on which both succeed and differ | 329. It was wrong in the four examined, and lost characters | Right in those four |
| A NUL byte, or Latin-1 in a comment | Ends the document there, without an error | An error |
| UTF-16 | An empty document | Read |
| `]` or `}` under the first letter of its key | An error | Read |
| `[0.0.0.0/0, ::/0]` | Read | An error |
| An unclosed string that a later line's quote closes | An error | Read as one string |
| A raw U+0085 or U+2028 in a string | Kept | Folded as a line break |

The first guess was libfyaml, which passes the YAML test suite. It changes keys silently, which is the fault to be removed.
**libyaml is used.** Its last two rows are silent too, so the reader refuses both by looking at the source lines. That needs
UTF-8, so UTF-16 is converted first. The price is that `::/0` needs quotes inside brackets, as it does for PyYAML.

## A key without a value

| Reading | Result |
|---|---|
| Null, so omitted | The fault: a random key |
| An empty string | `password:` and `revocation_lists:` silently remove the value |
| An error | `tunnels:` with every element commented out is refused |
| **An empty list** | Scalars refuse it, and lists and sections are empty |

An explicit `null` still means an omitted field, as the API documents. In a file of declarations, a null secret is refused.
There, a top-level key without a value is null, because [`apply --prune`](bugs/prune-lost-resources.md) must tell it from `[]`.

## Errors

An error gives a line and a column, and no text of the file. Three paths still printed a part of a secret as the name of an
unknown field: `{psk: a,b}`, `{psk:abc}` and `psk:a b: c`. The first two are now syntax errors, and a name is cut at its colon.

## PEM

OpenSSL takes a block with a damaged first line for text between blocks. A bundle then lacks an authority, or a CRL. The reader
counts the lines that resemble a boundary, and requires two for each block that OpenSSL returned.
