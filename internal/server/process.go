package server

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// RunProcess runs a Server as the only work of this process: it also configures
// the Go runtime and reloads the cluster file on SIGHUP.
func RunProcess(ctx context.Context, options Options) error {
	// By default the runtime exits when it writes to a standard stream that has no reader.
	signal.Ignore(syscall.SIGPIPE)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	s, err := openUntilCanceled(ctx, options)
	if s == nil {
		return err
	}
	s.memoryGuard.ConfigureGC(s.Host, s.clients)
	go s.driver.ThrottleSysmon()
	if options.OnOpen != nil {
		options.OnOpen(s)
	}
	go func() {
		for range hangups {
			if err := s.ReloadClusterFile(); err != nil {
				s.Logger.Error("cluster file not reloaded", "error", err)
			} else {
				s.Logger.Info("cluster file reloaded")
			}
		}
	}()
	if err = s.Run(ctx); err != nil {
		s.Logger.Error("server failed", "error", err)
	}
	return err
}
