package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// printJSON prints message on one line, with the field names of the HTTP API.
func printJSON(output io.Writer, message proto.Message) error {
	encoded, err := protojson.Marshal(message)
	if err != nil {
		return err
	}
	var line bytes.Buffer
	if err := json.Compact(&line, encoded); err != nil {
		return err
	}
	line.WriteByte('\n')
	_, err = line.WriteTo(output)
	return err
}

func newErrorMessage(failure *client.Error) *pb.Error {
	message := apicodec.NewErrorMessage(&txn.Error{Code: txn.ErrorCode(failure.Code), Message: failure.Message, RetryAfter: failure.RetryAfter, Staleness: failure.Staleness}, txn.RequestID(failure.RequestID))
	message.Outcome = pb.Error_NOT_COMMITTED
	if failure.OutcomeUnknown {
		message.Outcome = pb.Error_UNKNOWN
	}
	return message
}

// printInputErrorAsJSON applies --json to an error with which a data command has ended before its request.
func printInputErrorAsJSON(command *cobra.Command, arguments []string, err error) {
	_, isPrinted := errors.AsType[*client.Error](err)
	if isPrinted || getExitCode(err) != exitError || !slices.Contains([]string{"get", "put", "delete", "scan", "txn"}, command.Name()) {
		return
	}
	if end := slices.Index(arguments, "--"); end >= 0 {
		arguments = arguments[:end]
	}
	// The flags after an invalid one are not parsed.
	if isJSON, _ := command.Flags().GetBool("json"); isJSON || slices.Contains(arguments, "--json") {
		failure := &client.Error{Code: client.CodeInvalid, Message: strings.ToValidUTF8(err.Error(), "?")}
		if missing, ok := errors.AsType[missingOperandError](err); ok {
			text, _ := command.Flags().GetString("request-id")
			flagID, _ := client.ParseRequestID(text) // It is zero if the flag is absent or invalid.
			failure.RequestID = cmp.Or(flagID, missing.requestID)
			failure.OutcomeUnknown = failure.RequestID != client.RequestID{}
		}
		_ = printJSON(command.OutOrStdout(), newErrorMessage(failure)) // Standard error has the message too.
	}
}

// printRow prints a row as JSON, or as its key, a tab and its value.
func printRow(output io.Writer, row client.Row, isJSON bool) error {
	if !isJSON {
		_, err := io.WriteString(output, formatText(row.Key)+"\t"+formatText(string(row.Value))+"\n")
		return err
	}
	message := &pb.Row{Key: row.Key, Version: row.Version}
	switch {
	case row.Version == 0:
	case utf8.Valid(row.Value):
		message.Data = &pb.Row_Value{Value: string(row.Value)}
	default:
		message.Data = &pb.Row_ValueBytes{ValueBytes: row.Value}
	}
	return printJSON(output, message)
}

// formatPosition returns the last line of a committed transaction's text.
func formatPosition(position client.Position) string {
	if position.IsZero() {
		return ""
	}
	return "  position " + position.String() + " at " + position.GetCommitTime().UTC().Format("2006-01-02T15:04:05.000Z") + "\n"
}

// formatText returns text unchanged if a terminal shows it as it is, and
// otherwise as a Go string literal.
func formatText(text string) string {
	isUnprintable := func(character rune) bool { return !strconv.IsPrint(character) || character == utf8.RuneError }
	if text == "" || text[0] == '"' || strings.ContainsFunc(text, isUnprintable) {
		return strconv.Quote(text)
	}
	return text
}
