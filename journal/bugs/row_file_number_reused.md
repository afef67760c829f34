# A new row file could take the number of a lost one

**Found by** an independent, model-run reading of the code. Tests of the store reproduced it.

**Symptom.** If the row file with the highest number was missing, the next one took its number, and the first collection could miss the loss. The node then stopped only when it read a lost row.
It gave no wrong answer, because each read compares the key. A resumed snapshot that had lost a row file was installed.

**Cause.** A start took the next number from the directory's names, and a resumed copy did not check its addresses.

**Fix.** Each flush and each snapshot stores `next_row_file_number` in the metadata. It does not cover a file that a collection wrote after the last flush, or the first start after an upgrade.
A copy that has lost a file starts again.

**Tests.** `storage.TestNumberOfAMissingRowFileIsNotReused`, `TestCopyThatHasLostARowFileStartsAgain`.
