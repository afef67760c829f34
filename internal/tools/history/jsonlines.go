package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/forestamp/forestamp/internal/txn"
)

const (
	jsonFormatName    = "forestamp-history"
	jsonFormatVersion = 1
	maxJSONLineBytes  = 128 << 20
)

var (
	conditionNames = []string{
		txn.Exists: "exists", txn.Absent: "absent", txn.ValueEquals: "value_equals", txn.VersionEquals: "version_equals",
		txn.IntegerAtLeast: "integer_at_least", txn.IntegerAtMost: "integer_at_most", txn.CommitBefore: "commit_before", txn.CommitNotBefore: "commit_not_before",
		txn.CommitBeforeValue: "commit_before_value", txn.CommitNotBeforeValue: "commit_not_before_value", txn.CountAtMost: "count_at_most",
	}
	operationNames = []string{txn.Get: "get", txn.Scan: "scan", txn.Put: "put", txn.Delete: "delete", txn.Add: "add", txn.Move: "move", txn.DeletePrefix: "delete_prefix"}
)

type jsonHeader struct {
	Format           string `json:"format"`
	Version          int    `json:"version"`
	Source           string `json:"source"`
	ClockUncertainty int64  `json:"clock_uncertainty_ns"`
	Base64           bool   `json:"base64"`
}

// jsonCall uses json.Number for 64-bit fields, which accepts a number or a string.
type jsonCall struct {
	ID         uuid.UUID   `json:"id"`
	Start      json.Number `json:"start_ns"`
	End        json.Number `json:"end_ns"`
	Conditions []struct {
		Kind, Key, Value string
		Version, Integer json.Number
	} `json:"conditions"`
	Operations []struct {
		Kind, Key, Target, Value string
		Delta                    json.Number
		Limit                    int
		Reverse                  bool
		KeysOnly                 bool   `json:"keys_only"`
		AppendPosition           bool   `json:"append_position"`
		EndBefore                string `json:"end_before"`
	} `json:"operations"`
	Snapshot *struct {
		MinPosition string `json:"min_position"`
	} `json:"snapshot"`
	Outcome     string `json:"outcome"`
	Failure     string `json:"failure"`
	FailedIndex int    `json:"failed_index"`
	Position    string `json:"position"`
	Versions    []struct {
		Key           string
		Before, After json.Number
	} `json:"versions"`
	Results []struct {
		Found, More  bool
		Key, Value   string
		Integer      json.Number
		DeletedCount int `json:"deleted_count"`
		Rows         []struct {
			Key, Value string
			Version    json.Number
		}
	} `json:"results"`
}

// readJSONLines encodes a JSON Lines history in memory.
func readJSONLines(input io.Reader, defaultName string) ([]block, error) {
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, maxJSONLineBytes)
	var header jsonHeader
	var recorder *Recorder
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		var err error
		switch line := bytes.TrimSpace(lines.Bytes()); {
		case len(line) == 0:
		case recorder == nil:
			if err = decodeJSONLine(line, &header); err != nil || header.Format != jsonFormatName || header.Version != jsonFormatVersion {
				err = errors.Join(fmt.Errorf(`expected a binary history or the header {"format":%q,"version":%d}`, jsonFormatName, jsonFormatVersion), err)
			}
			recorder = NewRecorder(Source{Name: cmp.Or(header.Source, defaultName), ClockUncertainty: time.Duration(header.ClockUncertainty)})
		default:
			err = recordJSONLine(recorder, line, header.Base64)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", lineNumber, err)
	}
	if recorder == nil {
		return nil, errors.New("the file is empty")
	}
	return recorder.getBlocks(), nil
}

func decodeJSONLine(line []byte, value any) error {
	fields := json.NewDecoder(bytes.NewReader(line))
	fields.DisallowUnknownFields()
	if err := fields.Decode(value); err != nil {
		return err
	}
	if fields.InputOffset() < int64(len(line)) {
		return errors.New("the line has data after its JSON object")
	}
	return nil
}

func recordJSONLine(recorder *Recorder, line []byte, isBase64 bool) error {
	var input jsonCall
	if err := decodeJSONLine(line, &input); err != nil {
		return err
	}
	p := jsonParser{isBase64: isBase64}
	call := Call{
		Request: p.parseRequest(&input),
		Start:   time.Duration(p.parseSigned("start_ns", input.Start)),
		End:     time.Duration(p.parseSigned("end_ns", input.End)),
	}
	if input.Snapshot != nil {
		minPosition, err := txn.ParsePosition(input.Snapshot.MinPosition)
		p.err, call.Request.Snapshot = cmp.Or(p.err, err), &txn.SnapshotRead{MinPosition: minPosition}
	}
	switch input.Outcome {
	case "committed", "rejected":
		call.Result = p.parseResult(&input)
	case "not_committed":
		call.NotCommitted = true
	case "unknown":
	default:
		return fmt.Errorf("outcome is %q, expected committed, rejected, not_committed or unknown", input.Outcome)
	}
	switch {
	case p.err != nil:
		return p.err
	case input.Start == "":
		return errors.New("start_ns is missing")
	case call.Result != nil && (input.End == "" || call.End < call.Start):
		return errors.New("end_ns is missing or less than start_ns")
	case (input.Outcome == "rejected") != (input.Failure != ""):
		return fmt.Errorf("failure is %q, but it must be set exactly if the outcome is rejected", input.Failure)
	}
	if err := call.Request.Validate(); err != nil && !call.NotCommitted {
		return err
	}
	recorder.Record(call)
	return nil
}

// jsonParser converts fields and keeps the first error.
type jsonParser struct {
	isBase64 bool
	err      error
}

func (p *jsonParser) parseRequest(input *jsonCall) *txn.Request {
	request := &txn.Request{ID: txn.RequestID(input.ID)}
	for _, c := range input.Conditions {
		request.Conditions = append(request.Conditions, txn.Condition{
			Kind: txn.ConditionKind(p.parseName("condition kind", c.Kind, conditionNames)),
			Key:  p.parseText("key", c.Key), Value: []byte(p.parseText("value", c.Value)),
			Version: p.parseUnsigned("version", c.Version), Integer: p.parseSigned("integer", c.Integer),
		})
	}
	for _, o := range input.Operations {
		request.Operations = append(request.Operations, txn.Operation{
			Kind: txn.OperationKind(p.parseName("operation kind", o.Kind, operationNames)),
			Key:  p.parseText("key", o.Key), Target: p.parseText("target", o.Target), Value: []byte(p.parseText("value", o.Value)),
			Delta: p.parseSigned("delta", o.Delta), Limit: o.Limit,
			Reverse: o.Reverse, KeysOnly: o.KeysOnly, AppendPosition: o.AppendPosition, EndBefore: p.parseText("end_before", o.EndBefore),
		})
	}
	return request
}

func (p *jsonParser) parseResult(input *jsonCall) *txn.Result {
	result := &txn.Result{Failure: txn.Failure(p.parseName("failure", input.Failure, failureNames)), FailedIndex: input.FailedIndex}
	position, err := txn.ParsePosition(input.Position)
	p.setError("position", err)
	result.Position = position
	for _, v := range input.Versions {
		result.Versions = append(result.Versions, txn.KeyVersion{
			Key: p.parseText("key", v.Key), Before: p.parseUnsigned("before", v.Before), After: p.parseUnsigned("after", v.After),
		})
	}
	for _, r := range input.Results {
		output := txn.OperationResult{Found: r.Found, More: r.More, Value: []byte(p.parseText("value", r.Value)), Integer: p.parseSigned("integer", r.Integer)}
		output.Key, output.DeletedCount = p.parseText("key", r.Key), r.DeletedCount
		for _, scanned := range r.Rows {
			output.Rows = append(output.Rows, txn.Row{
				Key: p.parseText("key", scanned.Key), Value: []byte(p.parseText("value", scanned.Value)), Version: p.parseUnsigned("version", scanned.Version),
			})
		}
		result.Operations = append(result.Operations, output)
	}
	return result
}

func (p *jsonParser) setError(field string, err error) {
	if p.err == nil && err != nil {
		p.err = fmt.Errorf("%s: %w", field, err)
	}
}

func (p *jsonParser) parseName(field, name string, names []string) int {
	index := slices.Index(names, name)
	if index < 0 {
		p.setError(field, fmt.Errorf("%q is not one of %v", name, names[1:]))
	}
	return index
}

func (p *jsonParser) parseText(field, text string) string {
	if !p.isBase64 {
		return text
	}
	decoded, err := base64.StdEncoding.DecodeString(text)
	p.setError(field, err)
	return string(decoded)
}

func (p *jsonParser) parseSigned(field string, number json.Number) int64 {
	value, err := cmp.Or(number, "0").Int64()
	p.setError(field, err)
	return value
}

func (p *jsonParser) parseUnsigned(field string, number json.Number) uint64 {
	value, err := strconv.ParseUint(string(cmp.Or(number, "0")), 10, 64)
	p.setError(field, err)
	return value
}
