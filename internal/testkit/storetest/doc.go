// Package storetest tests on real processes that no replica takes over wrong or foreign rows.
package storetest
