package importer

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	// minIntegerCount is the number of integers after which a field is expected to hold only integers.
	minIntegerCount = 3
	// maxFieldCount bounds fieldTypes. Further fields are not checked.
	maxFieldCount = 1024
	// mixedField is the count of a field that had another value before minIntegerCount integers.
	mixedField = -1
)

// fieldTypes finds a value that is no integer in a field of integers, whatever its notation. A field is the text
// after the hash tag of a key, such as "/balance", unless it has a digit. The map counts its integers.
type fieldTypes map[string]int

func (f fieldTypes) checkValue(key, value string) error {
	_, name, _ := strings.Cut(key, "}")
	if name == "" || strings.ContainsAny(name, "0123456789") {
		return nil
	}
	count, isKnown := f[name]
	if count == mixedField || !isKnown && len(f) == maxFieldCount {
		return nil
	}
	firstWord, _, _ := strings.Cut(value, " ") // As transactions read it.
	_, err := strconv.ParseInt(firstWord, 10, 64)
	switch {
	case err != nil && count == minIntegerCount:
		return fmt.Errorf("value %.100q is no 64-bit integer, unlike those of all earlier keys that end in %.100q", value, name)
	case err != nil:
		f[strings.Clone(name)] = mixedField
	case count < minIntegerCount:
		f[strings.Clone(name)] = count + 1
	}
	return nil
}
