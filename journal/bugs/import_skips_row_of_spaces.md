# Import skipped a CSV row whose key and value were spaces

Found by an independent, model-run reading of the importer. The row was neither stored nor refused, also with `--verbatim`.

**Cause.** A row counted as blank if each cell was blank after trimming.

**Fix.** In a row with a delimiter, a key or value that is not empty is content. The row is stored with `--verbatim`, and otherwise refused with its line number.

**Test.** `TestCSVRowOfSpacesIsARecord`.
