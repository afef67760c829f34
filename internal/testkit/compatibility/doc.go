// Package compatibility tests that data written by earlier releases still opens, and that a
// cluster can be upgraded to a later release without a stop.
//
// The archives of format 1 are from commit fc8c833, of format 2 from 236bde6, of format 3 from
// 83e5266, of format 4 from 35f793f and of format 5 from 6b63c96. The TestWrite functions make those of a release:
//
//	go test -run TestWriteCrashArchive -archive-binary EXECUTABLE -write-archive testdata/format-N-crash.zip
package compatibility
