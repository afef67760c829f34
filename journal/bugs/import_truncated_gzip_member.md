# A gzip file that ended within a later header imported without an error

**Found by** an independent, model-run test of import. A file of two members was truncated within the second one's file name. `import` loaded the first and exited 0.

**Cause.** The gzip reader of `klauspost/compress` returns a plain `io.EOF` from a header's name or comment.

**Fix.** The importer uses the standard library's reader, which returns `io.ErrUnexpectedEOF`. The difference in speed was not measured.

**Test.** `importer.TestGzipThatEndsWithinALaterMemberIsAnError`.
