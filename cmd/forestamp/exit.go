package main

import (
	"errors"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
)

// The exit codes of a command that fails.
const (
	exitError          = 1
	exitRejected       = 2
	exitUnavailable    = 3
	exitOutcomeUnknown = 4
	exitIDExpired      = 5
)

const exitCodeHelp = `Exit codes:
  0  success
  1  invalid input or another error
  2  a condition is false, an operation failed, or "get" found a key absent
  3  not committed: the cluster is unavailable, overloaded, frozen or too stale
  4  outcome unknown or not printed: repeat the command with the printed --request-id
  5  outcome unknown, and the request ID has expired: no repetition can tell it`

// rejectionError is a final, negative answer of the cluster.
type rejectionError string

func (e rejectionError) Error() string { return string(e) }

var errResultNotPrinted = errors.New("the transaction committed, but its result could not be printed")

// getExitCode returns the exit code for the error of a command.
func getExitCode(err error) int {
	if _, ok := errors.AsType[rejectionError](err); ok {
		return exitRejected
	}
	if _, ok := errors.AsType[admin.UnsafeRestartError](err); ok {
		return exitUnavailable
	}
	if errors.Is(err, errResultNotPrinted) {
		return exitOutcomeUnknown
	}
	failure, ok := errors.AsType[*client.Error](err)
	switch {
	case !ok, failure.Code == client.CodeInvalid, failure.Code == client.CodeIDReused, failure.Code == client.CodePermissionDenied:
		return exitError
	case failure.OutcomeUnknown && failure.Code == client.CodeExpired:
		return exitIDExpired
	case failure.OutcomeUnknown:
		return exitOutcomeUnknown
	}
	return exitUnavailable
}
