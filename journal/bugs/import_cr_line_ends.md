# A CSV file with CR line ends imported nothing

**Found by** an independent, model-run test of import and the command line.

**Symptom.** With `--ignore-unknown-fields`, the command loaded 0 records and exited 0.

**Cause.** The whole file was one header row, and a header needed no key or value column.

**Fix.** A first line that ends with a lone CR is an error that names the line ends, and a header needs both columns.

**Test.** `importer.TestCSVNamesBadLine`.
