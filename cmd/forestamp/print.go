package main

import (
	"bytes"
	"encoding/json"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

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
	message := apicodec.NewErrorMessage(&txn.Error{Code: txn.ErrorCode(failure.Code), Message: failure.Message, RetryAfter: failure.RetryAfter}, txn.RequestID(failure.RequestID))
	message.Outcome = pb.Error_NOT_COMMITTED
	if failure.OutcomeUnknown {
		message.Outcome = pb.Error_UNKNOWN
	}
	return message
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

// formatText returns text unchanged if a terminal shows it as it is, and
// otherwise as a Go string literal.
func formatText(text string) string {
	isUnprintable := func(character rune) bool { return !strconv.IsPrint(character) || character == utf8.RuneError }
	if text == "" || text[0] == '"' || strings.ContainsFunc(text, isUnprintable) {
		return strconv.Quote(text)
	}
	return text
}
