// Package statetest tests system rows, the cluster state and freezing on real processes.
package statetest
