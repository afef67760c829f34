# A restore loaded a file that was replaced after its verification

**Found by** a model-run test of the operator's tools.

**Symptom.** A mirror job replaced a part by that of the next backup while `restore` ran. The cluster opened with half of a transfer.

**Cause.** The load opened each file again, and compared only its row count. `export --backup` and `--at` did the same.

**Fix.** The verification keeps a hash of each MiB, and the load checks each block before it decodes it. A second SHA-256 at the end of the file was rejected:
the wrong rows would be loaded by then, and a resumption could not take them back.

**Cost.** 8 MiB of memory for each TiB of files, a buffer for each open file, and an XXH64 in both passes.

**Test.** `backup.TestNoRowIsReadFromAFileThatIsReplacedAfterItsVerification`, `TestBlockReaderYieldsOnlyTheBlocksBeforeAChange`.
