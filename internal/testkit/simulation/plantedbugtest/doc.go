// Package plantedbugtest shows that the seeds of package seedtest detect bugs in the protocol.
package plantedbugtest
