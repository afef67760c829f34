// Package storagebench measures one replica's storage on the data and trades of a scenario, through
// its public interface and under a memory limit that includes the page cache. It needs Linux and root:
//
//	go test ./internal/testkit/storagebench -bench . -benchtime 1x -timeout 0
//
// TMPDIR selects the disk, which needs three times the size of the data.
package storagebench
