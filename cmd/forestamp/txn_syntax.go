package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/txn"
)

// parseTransaction parses statements, skipping empty ones and those that start
// with "#", or the JSON that they form. An error names the statement's unit.
func parseTransaction(statements []string, unit string) (*client.Txn, error) {
	if text := strings.Join(statements, "\n"); strings.HasPrefix(strings.TrimSpace(text), "{") {
		return parseJSONTransaction([]byte(text))
	}
	transaction := client.NewTxn()
	for i, statement := range statements {
		parser := statementParser{rest: strings.TrimSpace(statement)}
		if strings.ContainsAny(parser.rest, "\r\n") {
			parser.setError(`contains a line break; pass one statement per argument or per LF-terminated line of --file, and write \n or \r in a quoted string`)
		} else if parser.rest != "" && parser.rest[0] != '#' {
			parser.parseStatement(transaction)
		}
		if parser.err != nil {
			return nil, fmt.Errorf("%s %d (%.60q): %w", unit, i+1, statement, parser.err)
		}
	}
	return transaction, nil
}

// missingOperandError refuses a request that an earlier release may have committed under requestID.
type missingOperandError struct {
	text      string
	requestID client.RequestID
}

func (e missingOperandError) Error() string {
	return e.text + `; to retry a request that an earlier release accepted, pass "" or 0`
}

func parseJSONTransaction(text []byte) (*client.Txn, error) {
	encoded, missingOperand, err := apicodec.ConvertJSONRequest(text)
	if err != nil {
		return nil, err
	}
	var request txn.Request
	if timeout, err := apicodec.DecodeRequest(encoded, &request); err != nil {
		return nil, err
	} else if timeout != 0 {
		return nil, errors.New("field timeoutMs is set; use --timeout instead")
	}
	if text := cmp.Or(missingOperand, apicodec.FindMissingValue(&request)); text != "" {
		return nil, missingOperandError{text, client.RequestID(request.ID)}
	}
	return clienttxn.GetTxn(&request), nil
}

// statementParser consumes the words of one statement and keeps the first error.
type statementParser struct {
	rest string // Has no leading or trailing space.
	err  error
}

func (p *statementParser) parseStatement(transaction *client.Txn) {
	switch verb := p.readWord("a verb"); verb {
	case "if":
		p.parseCondition(transaction)
	case "get":
		transaction.Get(p.readWord("KEY"))
	case "put":
		transaction.Put(p.readWord("KEY"), p.readValue())
	case "delete":
		transaction.Delete(p.readWord("KEY"))
	case "add":
		transaction.Add(p.readWord("KEY"), p.readInteger("INTEGER"))
	case "move":
		transaction.Move(p.readWord("KEY"), p.readWord("TARGET"))
	case "scan":
		prefix, limit := p.readWord("PREFIX"), int64(0)
		if p.rest != "" {
			limit = p.readInteger("LIMIT")
		}
		transaction.Scan(prefix, "", int(limit))
	default:
		p.setError("verb is %q, expected if, get, put, delete, add, move or scan; quote each whole statement as one argument", verb)
	}
	if p.rest != "" {
		p.setError("unexpected %.60q at the end", p.rest)
	}
}

func (p *statementParser) parseCondition(transaction *client.Txn) {
	const tests = "exists, absent, =, >=, <= or version"
	switch key, test := p.readWord("KEY"), p.readWord(tests); test {
	case "exists":
		transaction.IfExists(key)
	case "absent":
		transaction.IfAbsent(key)
	case "=", "==":
		transaction.IfValue(key, p.readValue())
	case ">=":
		transaction.IfAtLeast(key, p.readInteger("INTEGER"))
	case "<=":
		transaction.IfAtMost(key, p.readInteger("INTEGER"))
	case "version":
		word := p.readWord("a version")
		version, err := strconv.ParseUint(word, 10, 64)
		if err != nil {
			p.setError("version is %q, expected an unsigned 64-bit integer", word)
		}
		transaction.IfVersion(key, version)
	default:
		p.setError("test is %q, expected %s", test, tests)
	}
}

func (p *statementParser) readWord(name string) string {
	if p.rest == "" {
		p.setError("expected %s at the end", name)
		return ""
	}
	word, length := p.rest, len(p.rest)
	if p.rest[0] == '"' {
		quoted, err := strconv.QuotedPrefix(p.rest)
		if err != nil {
			p.setError("%.60q is not a valid quoted string", p.rest)
		} else if !utf8.ValidString(quoted) { // Unquote would substitute U+FFFD.
			p.setError(`%.60q is not valid UTF-8; write other bytes of a quoted string as \xNN`, quoted)
		}
		word, _ = strconv.Unquote(quoted) // QuotedPrefix has validated it.
		length = len(quoted)
	} else if index := strings.IndexFunc(p.rest, unicode.IsSpace); index >= 0 {
		word, length = p.rest[:index], index
	}
	p.rest = strings.TrimSpace(p.rest[length:])
	return word
}

func (p *statementParser) readValue() []byte {
	if p.rest == "" || p.rest[0] == '"' {
		return []byte(p.readWord("VALUE"))
	}
	value := p.rest
	p.rest = ""
	return []byte(value)
}

func (p *statementParser) readInteger(name string) int64 {
	word := p.readWord(name)
	integer, err := strconv.ParseInt(word, 10, 64)
	if err != nil {
		p.setError("%s is %q, expected a signed 64-bit integer", name, word)
	}
	return integer
}

func (p *statementParser) setError(format string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf(format, arguments...)
	}
}
