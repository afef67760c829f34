package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// signalHandlerDelay is the time allowed for a thread that was preempted after it had dequeued a signal.
const signalHandlerDelay = 50 * time.Millisecond

// interruptSignals holds the first signal. It is filled before the goroutine that cancels the context has run.
var interruptSignals = make(chan os.Signal, 1)

// newInterruptContext returns a context that the first SIGINT or SIGTERM cancels. A second one ends the process.
func newInterruptContext() context.Context {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	signal.Notify(interruptSignals, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() {
		stop()
		signal.Stop(interruptSignals)
	})
	return ctx
}

// checkPendingInterrupt returns the cause of ctx's cancellation, also if its signal has been sent but not yet handled.
// It sends SIGWINCH as a barrier: Linux and the runtime dequeue pending signals in the order of their numbers.
func checkPendingInterrupt(ctx context.Context) error {
	barrier := make(chan os.Signal, 1)
	signal.Notify(barrier, syscall.SIGWINCH)
	defer signal.Stop(barrier)
	if err := syscall.Kill(os.Getpid(), syscall.SIGWINCH); err != nil {
		return err
	}
	<-barrier
	time.Sleep(signalHandlerDelay)
	if len(interruptSignals) > 0 {
		<-ctx.Done()
	}
	return context.Cause(ctx)
}
