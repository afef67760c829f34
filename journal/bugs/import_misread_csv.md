# Some bad CSV rows were imported

**Found by** an independent, model-run test of import and the command line.

**Symptom.** A second header, a row that lacked a cell, and whole numbers such as `1E5` or `R$ 5` were stored with exit code 0.

**Cause.** There was no check for the first two, and the pattern of formatted numbers was too narrow.

**Fix.** All are errors with the line number. Text that only resembles such a number, like the hexadecimal `12e4`, now needs `--verbatim`.

A later test of the same kind found two gaps, which are errors too: `1 000 SEK` and `1 000,50`, which transactions read as 1, and with `--ignore-unknown-fields`
a second header that has a new name in the key column. A test of that fix added `1 000 Ft`, so any unit may follow the digit groups. It also showed the cost:
with that flag, a record with the words `key` and `value` in two cells needs JSON. An exemption for `--verbatim` let a second header through again, and was withdrawn.
A last test added a currency code beside a sign or symbol, as in `100 CAD-`. `10 500 user42` needs `--verbatim`.

The next test found `#WERT!`, `#NV`, `#VALEUR!`, `-`, `n/a` and `inf`. Since each round of patterns had left another notation, there is now also a rule that needs none: once the first three keys
with one suffix after their hash tag hold integers, any other value for that suffix is an error. The patterns still cover the first three rows and keys without such a suffix, and now take a spreadsheet's error in any language by its shape.
A row of totals is still stored: its key and value are valid, and it changes no other key. Between tabs, `"a, b"` loses its quotes, because spreadsheets write exactly that for the text `a, b`.

**Tests.** `importer.TestCSVNamesBadLine`, `TestCSVRefusesFormattedNumbersUnlessVerbatim`, `TestSecondCSVHeaderWithAnUnknownNameInTheKeyColumnIsRefused`,
`TestPlaceholdersAndAmountsOfOtherLocalesAreRefused`, `TestTextInAFieldOfIntegersIsRefusedUnlessVerbatim`.
