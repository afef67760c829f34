// Package archivetest tests continuous backup and point-in-time restore on real processes.
package archivetest
