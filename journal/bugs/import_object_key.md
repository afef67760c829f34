# Input was stored as something other than what its author exported

**Found by** an independent, model-run test: the default JSON of pandas and the items of DynamoDB loaded under keys such as `{"S":"a"}`, with exit code 0.

**Cause.** Every JSON member was read like a value, and CSV cells were checked only for formatted numbers and spaces.

**Fix.** The search for the kind found these, all now errors with the line number:

| input | was stored as |
| --- | --- |
| An object, array or boolean as `key`; a number or `true` as `valueBytes` | Its JSON text; that text decoded as base64 |
| `{"N": "100"}`, `{"$numberLong": "100"}` | An object that `add` refuses |
| A final Ctrl-Z, NUL padding, color codes, direction marks | A part of the key or value |
| `NULL`, `\N`, `NA`, `#REF!`; the key `7.65612E+16` | Text; one key for many IDs |
| Hexadecimal `valueBytes`; `\x89`, `b'1'` or `\n` from a database or from Python | Other bytes |
| `"Excalibur"` between tabs or bars, from a program that does not quote | The text without its quotes |
| The dashes under a printed header | A key |
| `a,1,000,` under `key,value,note` | 1 |
| In `txn`: `put a 1; put b 2`, `put a = 1`, `put a 1 # note`, `'a b'`, `"a"b` | One value with the rest of the line, or a key with quotes |

Decoding these forms was rejected: each is also valid text, so only the author can tell. The JSON of the HTTP API is typed by its schema; of 21 such requests it refused 20, and applied the other as written.

The checks remain a heuristic. A row of totals is a record, and between tabs `"a, b"` loses its quotes, because spreadsheets quote commas there.

**Tests.** `importer.TestJSONKeyAndValueBytesOfAnotherTypeAreRefused`, `TestFieldThatAnExporterHasAlteredIsRefusedUnlessVerbatim`, `TestFieldThatOnlyResemblesAnAlteredOneIsStored`, `main.TestParseTransaction`.
