package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
)

// jsonRow is a row or a change in the JSON mapping of the API. For a stream of rows, protojson takes several times as long.
type jsonRow struct {
	Key        string  `json:"key"`
	Value      *string `json:"value,omitempty"`
	ValueBytes []byte  `json:"valueBytes,omitempty"`
	Version    uint64  `json:"version,string,omitempty"`
}

func newJSONRow(key string, value []byte, version uint64) jsonRow {
	row := jsonRow{Key: key, Version: version}
	switch {
	case version == 0:
	case utf8.Valid(value):
		row.Value = new(string(value))
	default:
		row.ValueBytes = value
	}
	return row
}

func newLineEncoder(output io.Writer) *json.Encoder {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder
}

// watchLine is a transaction, or with only ResolvedTimeUs and Token a heartbeat.
type watchLine struct {
	Position       string    `json:"position,omitempty"`
	CommitTimeUs   int64     `json:"commitTimeUs,string,omitempty"`
	RequestID      string    `json:"requestId,omitempty"`
	Changes        []jsonRow `json:"changes,omitempty"`
	ResolvedTimeUs int64     `json:"resolvedTimeUs,string,omitempty"`
	Token          string    `json:"token"`
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [PATTERN...]",
		Short: "Print each committed write, whole and in order",
		Long: `Print each committed write as one line of JSON, whole and in position order, until
interrupted. With patterns, in which * matches any text, print only the transactions
that write a matching key. A change without a value is a deletion. The token of any
line resumes the feed after that line, in any region.`,
		Example: `  forestamp watch '{*}/balance'
  forestamp watch --after "$(forestamp export accounts.jsonl)"`,
	}
	connect, flags := addConnectFlags(command), command.Flags()
	options := client.WatchOptions{OnInterruption: func(err error) { command.PrintErrln("Resuming after:", err) }}
	flags.StringVar(&options.AfterToken, "after", "", "start after this `token` (default: up to a second ago)")
	flags.TimeVar(&options.AfterTime, "after-time", time.Time{}, []string{time.RFC3339Nano}, "start after this commit `time`, such as 2027-01-09T14:03:00Z")
	flags.Uint32Var(&options.SplitIndex, "split-index", 0, "print only the part with this `index`, from 0")
	flags.Uint32Var(&options.SplitCount, "split-count", 0, "divide the feed into this `count` of disjoint parts")
	hasHeartbeats := flags.Bool("heartbeats", false, "also print lines with only the resolved time and a token")
	command.MarkFlagsMutuallyExclusive("after", "after-time")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.KeyPatterns = arguments; flags.Changed("after") && options.AfterToken == "" {
			return errors.New("--after is empty, expected a token")
		} else if flags.Changed("after-time") && options.AfterTime.Unix() < 0 { // The zero time would select the default start.
			return fmt.Errorf("--after-time is %s, expected 1970 or later", options.AfterTime.Format(time.RFC3339))
		}
		c, err := connect.createClient(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		batches := c.Watch(command.Context(), options) // This fixes the default start, so it precedes any wait.
		if err := waitForConnection(command.Context(), c); err != nil {
			return err
		}
		output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
		for batch, err := range batches {
			if expired, ok := errors.AsType[*client.TokenExpiredError](err); ok && expired.OldestToken != "" {
				return fmt.Errorf("%w\nthe oldest token is %s", err, expired.OldestToken)
			} else if err == nil {
				err = printBatch(output, batch, *hasHeartbeats)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return command
}

func printBatch(output *bufio.Writer, batch *client.WatchBatch, hasHeartbeats bool) (err error) {
	encoder := newLineEncoder(output)
	for index := 0; index < len(batch.Transactions) && err == nil; index++ {
		transaction := &batch.Transactions[index]
		line := watchLine{
			Position: transaction.Position.String(), CommitTimeUs: transaction.Position.GetCommitTime().UnixMicro(),
			RequestID: transaction.RequestID.String(), Token: transaction.Token,
		}
		for _, change := range transaction.Changes {
			line.Changes = append(line.Changes, newJSONRow(change.Key, change.Value, change.Version))
		}
		err = encoder.Encode(line)
	}
	if hasHeartbeats && err == nil {
		err = encoder.Encode(watchLine{ResolvedTimeUs: batch.ResolvedTime.UnixMicro(), Token: batch.Token})
	}
	if err != nil {
		return err
	}
	return output.Flush()
}
