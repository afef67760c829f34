package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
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
	case "delete-prefix":
		if prefix := p.readWord("PREFIX"); p.rest == "" {
			transaction.DeletePrefix(prefix)
		} else {
			transaction.DeleteFirst(prefix, int(p.readInteger("LIMIT")))
		}
	case "add":
		transaction.Add(p.readWord("KEY"), p.readInteger("INTEGER"))
	case "move":
		transaction.Move(p.readWord("KEY"), p.readWord("TARGET"))
	case "scan":
		transaction.ScanRange(p.readRange())
	case "append":
		transaction.Append(p.readWord("PREFIX"), p.readValue())
	default:
		p.setError("verb is %q, expected if, get, put, append, delete, delete-prefix, add, move or scan; quote each whole statement as one argument", verb)
	}
	if p.rest != "" {
		p.setError("unexpected %.60q at the end", p.rest)
	}
}

func (p *statementParser) readRange() client.Range {
	r := client.Range{Prefix: p.readWord("PREFIX")}
	if p.rest != "" && !unicode.IsLetter(rune(p.rest[0])) {
		r.Limit = int(p.readInteger("LIMIT"))
	}
	for p.rest != "" {
		switch option := p.readWord("an option"); option {
		case "reverse":
			r.Reverse = true
		case "keys-only":
			r.KeysOnly = true
		case "start-after":
			r.StartAfter = p.readWord("KEY")
		case "end-before":
			r.EndBefore = p.readWord("KEY")
		default:
			p.setError("scan option is %q, expected LIMIT first, or reverse, keys-only, start-after or end-before", option)
		}
	}
	return r
}

func (p *statementParser) parseTimeCondition(transaction *client.Txn, subject, test string) {
	if subject != "time" {
		p.setError(`%s follows %q, expected "if time %s"`, test, subject, test)
	}
	switch test {
	case "before":
		transaction.IfBefore(p.readTime())
	case "not-before":
		transaction.IfNotBefore(p.readTime())
	case "before-value":
		transaction.IfBeforeValue(p.readWord("KEY"))
	default:
		transaction.IfNotBeforeValue(p.readWord("KEY"))
	}
}

// readTime accepts no plain number, whose unit it could only guess.
func (p *statementParser) readTime() time.Time {
	word := p.readWord("TIME")
	instant, err := time.Parse(time.RFC3339, word)
	if err != nil {
		p.setError("TIME is %q, expected RFC 3339 as in 2030-01-31T12:00:00Z", word)
	}
	return instant
}

func (p *statementParser) parseCondition(transaction *client.Txn) {
	const tests = "exists, absent, =, >=, <=, version, count, before, not-before, before-value or not-before-value"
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
	case "before", "not-before", "before-value", "not-before-value":
		p.parseTimeCondition(transaction, key, test)
	case "count":
		if operator := p.readWord("<="); operator != "<=" {
			p.setError("count is followed by %q, expected <=", operator)
		}
		transaction.IfCountAtMost(key, int(p.readInteger("INTEGER")))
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
		if next, _ := utf8.DecodeRuneInString(p.rest[length:]); length < len(p.rest) && !unicode.IsSpace(next) {
			p.setError("unexpected %.60q after a quoted string, expected a space", p.rest[length:])
		}
	} else {
		if index := strings.IndexFunc(p.rest, unicode.IsSpace); index >= 0 {
			word, length = p.rest[:index], index
		}
		if p.checkUnquotedText(name, word); dividedHashTag.MatchString(p.rest) {
			p.setError("%s %.60q ends within a {hash tag}; write a key with spaces as a double-quoted string", name, word)
		}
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
	p.checkUnquotedText("VALUE", value)
	return []byte(value)
}

// dividedHashTag matches a first word with an opening brace whose closing one follows a space.
var dividedHashTag = regexp.MustCompile(`^\S*\{[^\s{}]*\s[^{}]*}`)

// foreignSyntaxes describes unquoted text that a shell, SQL or an editor would not take literally.
var foreignSyntaxes = []struct {
	pattern     *regexp.Regexp
	description string
}{
	{regexp.MustCompile(`[\x00-\x08\x0b-\x1f\x{feff}]`), "contains a control character or a byte order mark"},
	{regexp.MustCompile("^['`‘“„]"), `begins with a quote other than "`},
	{regexp.MustCompile(`;\s*($|(if|get|put|append|delete|delete-prefix|add|move|scan)\s)`), `contains a ";", which does not separate statements`},
	{regexp.MustCompile(`\s#(\s|$)`), `contains a "#", which starts a comment only at the beginning of a line`},
	{regexp.MustCompile(`^=\s`), `begins with "=", which put does not take`},
}

func (p *statementParser) checkUnquotedText(name, text string) {
	if json.Valid([]byte(text)) { // The strings of a document may hold any text.
		return
	}
	for _, syntax := range foreignSyntaxes {
		if syntax.pattern.MatchString(text) {
			p.setError("%s %.60q %s; write it as a double-quoted string to use that text", name, text, syntax.description)
		}
	}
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
