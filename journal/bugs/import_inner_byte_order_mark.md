# An import stored a byte order mark as part of a key

**Found by** an independent, model-run test of import.

**Symptom.** Two CSV files with byte order marks were concatenated, the second without a header. `import` exited 0, and the second file's
first key began with U+FEFF. If the first file lacked its last line end and the second held only the mark, the last cell ended with it.

**Cause.** Only the check for a second header considered that mark. It is not white space, so the check of a cell accepted it.

**Fix.** A key or value of CSV that begins or ends with the mark is an error. The cost is that such a cell needs `--verbatim` if it is intended.

**Test.** `importer.TestByteOrderMarkOfAConcatenatedFileIsRefused`, `TestByteOrderMarkAfterALastRowWithoutALineEndIsRefused`.
