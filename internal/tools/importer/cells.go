package importer

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	verbatimHint = "correct it, or pass --verbatim to import it as it is"
	// maxShortCellBytes exceeds the length of any formatted int64 and of any placeholder.
	maxShortCellBytes = 64
	currencyPattern   = `\p{Lu}{0,3}\p{Sc}|USD|EUR|GBP|CHF|JPY|AUD|BRL|CAD|CNY|INR|KRW|SEK|kr\.?|zł|Kč`
	// invisibleCharacters are the zero-width space, the word joiner and the marks of text direction.
	invisibleCharacters = "\u200b\u2060\u200e\u200f\u202a\u202b\u202c\u202d\u202e"
)

var (
	// formattedInteger matches a whole number with the padding, currency, sign, digit grouping, zero
	// decimals or exponent of a spreadsheet, and a plainInteger.
	formattedInteger = regexp.MustCompile(`^([\s\pZ('−+-]|` + currencyPattern + `)*` +
		`(\p{Nd}+|\d{1,3}([,.'’\pZ]\d{2,3})*[,.'’\pZ]\d{3})([.,]0+|([.,]\d+)?[eE]\+?\d+)?([\pZ)\p{Sc}-]*\pZ\p{Lu}{3}[\pZ)\p{Sc}-]*|([\s\pZ)-]|` + currencyPattern + `)*)$`)
	// spaceGroupedNumber matches an amount of which transactions would read only the first digit group.
	spaceGroupedNumber = regexp.MustCompile(`^[+-]?\d{1,3}( \d{3})+([.,]\d+)?(\D*(\pL\d)?|\pZ?[\pL\p{Sc}]\S*)$`)
	// plainInteger matches what transactions read as that integer. They keep the text after a space.
	plainInteger = regexp.MustCompile(`^[+-]?\d+( \pL+)?$`)
	// floatingPointKey matches a numeric ID that a spreadsheet or a data frame has converted to floating point.
	floatingPointKey = regexp.MustCompile(`^(\d+\.0|\d([.,]\d+)?[eE]\+\d+)$`)
	// placeholder matches what databases, data frames and spreadsheets write for a missing value, a failed formula or an
	// accountant's zero. Spreadsheets translate the names of their errors.
	placeholder = regexp.MustCompile(`^((?i:null|nan|n/a|[+-]?inf(inity)?)|None|undefined|NA|NaT|<NA>|\\N|[-–—]|Err:\d{3}|` +
		`#[¡¿]?\p{Lu}[\p{Lu}\d/_.]*[!?]|#\p{Lu}/\p{Lu}|#NV|#{4,}|\[object Object])$`)
	// horizontalRule matches a cell of the row that underlines the header of a printed table.
	horizontalRule = regexp.MustCompile(`^\s*:?[-=]{2,}:?\s*$`)
	// binaryLiteral matches the hexadecimal notation of PostgreSQL, and a bytes literal of Python.
	binaryLiteral = regexp.MustCompile(`^(\\x([0-9a-f]{2})+|b'.*')$`)
	// hexadecimalBytes matches hexadecimal text, which is also valid base64.
	hexadecimalBytes = regexp.MustCompile(`^(0x([0-9a-f]{4,}|[0-9A-F]{4,})|[0-9a-f]{16,}|[0-9A-F]{16,})$`)
	// backslashEscape matches an escape sequence of the tab-separated formats of PostgreSQL and MySQL.
	backslashEscape = regexp.MustCompile(`\\[\\0bfnrtv]`)
)

// checkCell refuses a cell of a stored column whose text is probably not the data that its author exported.
// That would only later show as a missing key, or as a balance that is no integer.
func checkCell(column field, cell string, mayHaveEscapes bool) error {
	if column == valueBytesField {
		return checkBase64(cell)
	}
	name, isShort := "value", len(cell) <= maxShortCellBytes
	if column == keyField {
		name = "key"
	} else if isShort && plainInteger.MatchString(cell) {
		return nil
	}
	first, _ := utf8.DecodeRuneInString(cell)
	last, _ := utf8.DecodeLastRuneInString(cell)
	isPadding := func(character rune) bool {
		return unicode.IsSpace(character) && (character != '\n' || column == keyField)
	}
	var problem string
	// The tests of first and last spare most cells the regular expressions, which would limit the import's rate.
	switch controlIndex := findControlCharacter(cell); {
	case first == byteOrderMark:
		return fmt.Errorf("%.100q begins with a byte order mark", cell)
	case last == byteOrderMark:
		return fmt.Errorf("%.100q ends with a byte order mark", cell)
	case controlIndex >= 0:
		problem = fmt.Sprintf("contains the control character %q at byte %d", cell[controlIndex], controlIndex)
	case column == keyField && strings.ContainsRune(" :-=", first) && horizontalRule.MatchString(cell):
		return errors.New("the row is a line of dashes, as under the header of a printed table")
	case column == valueField && isShort && (formattedInteger.MatchString(cell) || spaceGroupedNumber.MatchString(cell)):
		problem = "is a formatted number, which transactions do not read as an integer"
	case isPadding(first) || isPadding(last):
		problem = "begins or ends with a space"
	case strings.ContainsRune(invisibleCharacters, first) || strings.ContainsRune(invisibleCharacters, last):
		problem = "begins or ends with an invisible character"
	case isShort && strings.ContainsRune(`nNiIEu<\#[+-–—`, first) && placeholder.MatchString(cell):
		problem = "stands for a missing value or a failed formula"
	case strings.HasPrefix(cell, `="`) && last == '"':
		problem = "is a spreadsheet's formula for the text between its quotes"
	case column == keyField && unicode.IsDigit(first) && floatingPointKey.MatchString(cell):
		problem = "is a floating-point number, which may have lost digits"
	case (first == '\\' || last == '\'') && binaryLiteral.MatchString(cell):
		problem = `is a literal of binary data, which belongs in the column "valueBytes" as base64`
	case mayHaveEscapes && strings.Contains(cell, `\`) && backslashEscape.MatchString(cell):
		problem = "contains a backslash escape of a database's text format, which CSV does not decode"
	default:
		return nil
	}
	return fmt.Errorf("%s %.100q %s", name, cell, problem)
}

// checkBase64 refuses hexadecimal text as valueBytes.
func checkBase64(text string) error {
	const zeroBytes = "AAAA" // In base64. Padded small integers consist of little else.
	if hexadecimalBytes.MatchString(text) && strings.ContainsAny(text, "0123456789") && !strings.Contains(text, zeroBytes) {
		return fmt.Errorf("valueBytes %.100q is hexadecimal, expected base64", text)
	}
	return nil
}

// findControlCharacter returns the index of the first one other than a tab, LF or CR, or -1.
func findControlCharacter(text string) int {
	for index := range len(text) {
		if character := text[index]; character < ' ' && character != '\t' && character != '\n' && character != '\r' {
			return index
		}
	}
	return -1
}
