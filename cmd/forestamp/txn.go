package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/txn"
)

func newTxnCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "txn STATEMENT...",
		Short: "Commit a transaction of conditions and operations",
		Long: `Commit a transaction: if all conditions hold, all operations apply in order;
otherwise nothing does. Each argument, or each line of --file, is one statement:

  if KEY exists      if KEY >= INTEGER    get KEY          add KEY INTEGER
  if KEY absent      if KEY <= INTEGER    put KEY VALUE    move KEY TARGET
  if KEY = VALUE     if KEY version N     delete KEY       append PREFIX VALUE

  if time before TIME        if time before-value KEY        if PREFIX count <= N
  if time not-before TIME    if time not-before-value KEY
  scan PREFIX [LIMIT] [reverse] [keys-only] [start-after KEY] [end-before KEY]
  delete-prefix PREFIX [LIMIT]

"time" is the commit time. TIME is as in 2030-01-31T12:00:00Z, and a KEY holds it in
Unix microseconds. "append" puts the key that consists of PREFIX and the position.
"delete-prefix" removes all keys with PREFIX, or none if they are over 10,000. With
LIMIT it removes at most that many of the first.

VALUE is the rest of the statement. Any word may be a double-quoted Go string, and
must be one if it looks like a comment, an assignment, a further statement or text in
other quotes. Conditions test the state before the transaction. Input that starts
with "{" is instead a JSON CommitRequest, as in the HTTP API.`,
		Example: `  forestamp txn 'if {alice}/balance >= 30' 'add {alice}/balance -30' \
    'add {bob}/balance 30' 'move {bob}/item/7 {alice}/item/7'
  forestamp txn --file trade.json --json`,
	}
	flags, snapshotFlags := addCommitFlags(command), addSnapshotFlags(command)
	path := command.Flags().StringP("file", "f", "", "read statements or JSON from `file`; - is standard input")
	command.RunE = func(command *cobra.Command, statements []string) error {
		if (len(statements) > 0) == (*path != "") {
			return errors.New("expected either STATEMENT arguments or --file; see \"forestamp txn --help\"")
		}
		if index := slices.IndexFunc(statements, func(text string) bool { return strings.TrimSpace(text) == "" }); index >= 0 {
			return fmt.Errorf("argument %d is empty, expected a statement", index+1) // An unset shell variable would drop a condition.
		}
		unit := "argument"
		if *path != "" {
			input, err := readInput(command, *path, 2*txn.MaxRequestBytes)
			if err != nil {
				return err
			}
			unit, statements = "line", strings.Split(strings.TrimPrefix(string(input), "\ufeff"), "\n")
		}
		transaction, err := parseTransaction(statements, unit)
		if err != nil {
			return err
		}
		snapshot, err := snapshotFlags.parseSnapshot()
		if err != nil {
			return err
		}
		transaction.Snapshot = mergeSnapshots(snapshot, transaction.Snapshot)
		return flags.commitTransaction(command, transaction)
	}
	return command
}

// readInput returns the contents of path, or of standard input if path is "-".
func readInput(command *cobra.Command, path string, maxBytes int) ([]byte, error) {
	input := openInput(command, path)
	defer func() { _ = input.Close() }() // It cannot fail.
	data, err := io.ReadAll(io.LimitReader(input, int64(maxBytes)+1))
	if len(data) > maxBytes {
		return nil, fmt.Errorf("--file %s exceeds the limit of %d bytes", path, maxBytes)
	}
	return data, err
}

// commitFlags holds the flags of the commands that can write.
type commitFlags struct {
	*dataFlags
	requestID string
}

func addCommitFlags(command *cobra.Command) *commitFlags {
	f := &commitFlags{dataFlags: addDataFlags(command)}
	command.Flags().StringVar(&f.requestID, "request-id", "", "`UUID` of an earlier run whose outcome is unknown; the write applies at most once")
	return f
}

// commitTransaction commits transaction and prints its result.
func (f *commitFlags) commitTransaction(command *cobra.Command, transaction *client.Txn) (err error) {
	if command.Flags().Changed("request-id") {
		id, err := client.ParseRequestID(f.requestID)
		if err != nil {
			return fmt.Errorf("--request-id: %w", err)
		}
		if transaction.ID != (client.RequestID{}) && transaction.ID != id { // The write could apply under each.
			return fmt.Errorf("--request-id is %v, but field requestId is %v; expected one ID", id, transaction.ID)
		}
		transaction.ID = id
	}
	signal.Ignore(syscall.SIGPIPE) // It would end the process without a sign of the outcome.
	retriedID, isReadOnly := transaction.ID, clienttxn.GetRequest(transaction).IsReadOnly()
	if isReadOnly { // No earlier run has had an effect.
		retriedID = client.RequestID{}
	}
	return f.runWithClient(command, retriedID, func(c *client.Client) error {
		result, err := c.Commit(command.Context(), transaction)
		if err != nil {
			return err
		}
		switch err = f.printResult(command.OutOrStdout(), transaction, result); {
		case !result.IsCommitted():
			return errors.Join(rejectionError("not committed: "+transaction.DescribeFailure(result)), err)
		case err != nil && !isReadOnly:
			return fmt.Errorf("%w: %w; the same command with --request-id %v prints it", errResultNotPrinted, err, result.RequestID)
		}
		return err
	})
}

func (f *commitFlags) printResult(output io.Writer, transaction *client.Txn, result *client.Result) error {
	if f.isJSON {
		message, err := apicodec.NewResponseMessage(txn.RequestID(result.RequestID), clienttxn.GetResult(result), clienttxn.GetTrace(result))
		if err != nil {
			return err
		}
		return printJSON(output, message)
	}
	if !result.IsCommitted() {
		return nil
	}
	text := bytes.NewBufferString("committed\n")
	for i, operation := range result.Operations {
		switch key := formatText(transaction.Operations[i].Key); transaction.Operations[i].Kind {
		case client.OperationGet:
			if operation.Found {
				fmt.Fprintf(text, "  %s = %s\n", key, formatText(string(operation.Value)))
			} else {
				fmt.Fprintf(text, "  %s is absent\n", key)
			}
		case client.OperationAdd:
			fmt.Fprintf(text, "  %s = %d\n", key, operation.Integer)
		case client.OperationScan:
			for _, row := range operation.Rows {
				if transaction.Operations[i].KeysOnly {
					fmt.Fprintf(text, "  %s\n", formatText(row.Key))
				} else {
					fmt.Fprintf(text, "  %s = %s\n", formatText(row.Key), formatText(string(row.Value)))
				}
			}
		case client.OperationDeletePrefix:
			fmt.Fprintf(text, "  keys removed with prefix %s: %d\n", key, operation.DeletedCount)
		}
		if operation.More {
			fmt.Fprintf(text, "  %s has more keys\n", formatText(transaction.Operations[i].Key))
		}
	}
	for _, version := range result.Versions {
		switch version.After {
		case version.Before:
		case 0:
			fmt.Fprintf(text, "  %s removed\n", formatText(version.Key))
		default:
			fmt.Fprintf(text, "  %s has version %d\n", formatText(version.Key), version.After)
		}
	}
	text.WriteString(formatPosition(result.Position))
	_, err := text.WriteTo(output)
	return err
}
