// Package feedtest tests the change feed and the export on real processes.
package feedtest
