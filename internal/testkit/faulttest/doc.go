// Package faulttest holds the tests that inject storage, process and network
// faults into clusters of real processes under load. Each test ends by checking
// the recorded history, the sum of the balances, the owner of each item and the
// replicas' checksums. docs/guarantees.md maps the failure cases to the tests.
// Packages outagetest and memorytest share its TradeLoad.
package faulttest
