// Package memorytest checks the memory of real processes under large requests and many connections.
package memorytest
