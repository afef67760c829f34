package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/security"
)

const defaultEndpoint = "127.0.0.1:7400"

// connectFlags holds the flags that tell a command how to reach a cluster.
type connectFlags struct {
	endpoints     []string
	authorityPath string
	files         security.Files
}

// addConnectFlags adds --endpoint and the TLS flags to command. Their defaults
// come from FORESTAMP_ENDPOINT, FORESTAMP_TLS_CA and so on.
func addConnectFlags(command *cobra.Command) *connectFlags {
	endpoints := []string{defaultEndpoint}
	if text := os.Getenv("FORESTAMP_ENDPOINT"); text != "" {
		endpoints = strings.Split(text, ",")
	}
	f, flags := new(connectFlags), command.Flags()
	flags.StringSliceVarP(&f.endpoints, "endpoint", "e", endpoints, "client `addresses` of nodes: of the nearest region for transactions, of several for administration [$FORESTAMP_ENDPOINT]")
	flags.StringVar(&f.authorityPath, "tls-ca", os.Getenv("FORESTAMP_TLS_CA"), "certificate `file` of the cluster's authority [$FORESTAMP_TLS_CA]")
	flags.StringVar(&f.files.Certificate, "tls-cert", os.Getenv("FORESTAMP_TLS_CERT"), "client certificate `file` [$FORESTAMP_TLS_CERT]")
	flags.StringVar(&f.files.Key, "tls-key", os.Getenv("FORESTAMP_TLS_KEY"), "client key `file` [$FORESTAMP_TLS_KEY]")
	return f
}

// loadTLSConfig returns nil if no TLS flag is set.
func (f *connectFlags) loadTLSConfig() (*tls.Config, error) {
	switch {
	case f.authorityPath == "" && f.files == security.Files{}:
		return nil, nil
	case f.authorityPath == "" || f.files.Certificate == "" || f.files.Key == "":
		return nil, errors.New("TLS needs all of --tls-ca, --tls-cert and --tls-key")
	}
	return security.LoadClientConfig(f.authorityPath, f.files)
}

// connectClient returns a connected client with the endpoints and TLS
// configuration of the flags and the other fields of options.
func (f *connectFlags) connectClient(ctx context.Context, options client.Options) (*client.Client, error) {
	c, err := f.createClient(options)
	if err != nil {
		return nil, err
	}
	if err := waitForConnection(ctx, c); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (f *connectFlags) createClient(options client.Options) (*client.Client, error) {
	var err error
	if options.TLS, err = f.loadTLSConfig(); err != nil {
		return nil, err
	}
	options.Endpoints = f.endpoints
	options.MaxInFlightBytes = math.MaxInt // Each command bounds its own calls.
	return client.New(options)
}

func waitForConnection(ctx context.Context, c *client.Client) error {
	if err := c.WaitUntilConnected(ctx); err != nil {
		return &client.Error{
			Code:    client.CodeUnavailable,
			Message: fmt.Sprintf("%v\ncheck --endpoint and the TLS flags, or start a local cluster with \"forestamp dev\"", err),
		}
	}
	return nil
}

// dataFlags holds the flags of the commands that read and write keys.
type dataFlags struct {
	*connectFlags
	isJSON  bool
	timeout time.Duration
}

func addDataFlags(command *cobra.Command) *dataFlags {
	f := &dataFlags{connectFlags: addConnectFlags(command)}
	command.Flags().BoolVar(&f.isJSON, "json", false, "print JSON, for errors too")
	command.Flags().DurationVar(&f.timeout, "timeout", client.DefaultAttemptTimeout,
		fmt.Sprintf("timeout of each of the %d attempts of a transaction", client.DefaultMaxAttempts))
	command.Long += "\n\n" + exitCodeHelp
	return f
}

// runWithClient connects and calls run. With --json it also prints a failed
// transaction's error as the API's Error message. retriedID is the ID of the
// earlier request that run repeats, or zero.
func (f *dataFlags) runWithClient(command *cobra.Command, retriedID client.RequestID, run func(c *client.Client) error) error {
	c, err := f.connectClient(command.Context(), client.Options{AttemptTimeout: f.timeout})
	if err == nil {
		defer c.Close()
		err = run(c)
	} else if failure, ok := errors.AsType[*client.Error](err); ok {
		failure.RequestID, failure.OutcomeUnknown = retriedID, retriedID != client.RequestID{}
	}
	if failure, ok := errors.AsType[*client.Error](err); ok && f.isJSON {
		return errors.Join(err, printJSON(command.OutOrStdout(), newErrorMessage(failure)))
	}
	return err
}
