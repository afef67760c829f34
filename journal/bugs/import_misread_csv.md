# Some bad CSV rows were imported

**Found by** an independent, model-run test of import and the command line.

**Symptom.** A second header, a row that lacked a cell, and whole numbers such as `1E5` or `R$ 5` were stored with exit code 0.

**Cause.** There was no check for the first two, and the pattern of formatted numbers was too narrow.

**Fix.** All are errors with the line number. Text that only resembles such a number, like the hexadecimal `12e4`, now needs `--verbatim`.

A later test of the same kind found two gaps, which are errors too: `1 000 SEK` and `1 000,50`, which transactions read as 1, and with `--ignore-unknown-fields`
a second header that has a new name in the key column. A test of that fix added `1 000 Ft`, so any unit may follow the digit groups. It also showed the cost:
with that flag, a record with the words `key` and `value` in two cells needs JSON. An exemption for `--verbatim` let a second header through again, and was withdrawn.
A last test added a currency code beside a sign or symbol, as in `100 CAD-`. The patterns remain a heuristic: `CAD 100` and `1,000CAD` are stored as text, `1 000 €/100g` is stored and reads as 1, and `10 500 user42` needs `--verbatim`.

**Tests.** `importer.TestCSVNamesBadLine`, `TestCSVRefusesFormattedNumbersUnlessVerbatim`, `TestSecondCSVHeaderWithAnUnknownNameInTheKeyColumnIsRefused`.
