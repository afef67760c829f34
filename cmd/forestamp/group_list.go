package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// groupList is a flag value of group indexes and inclusive ranges of them, such as 0-3,8.
type groupList struct {
	text    string
	indexes []int
}

func (l *groupList) String() string { return l.text }
func (l *groupList) Type() string   { return "list" }

func (l *groupList) Set(text string) error {
	for element := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), 10, 16)
		last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), 10, 16)
		if errors.Join(firstErr, lastErr) != nil || first > last {
			return fmt.Errorf("%q is not a group index or an ascending range such as 0-3", element)
		}
		for group := first; group <= last; group++ {
			l.indexes = append(l.indexes, int(group))
		}
	}
	l.text = strings.TrimPrefix(l.text+","+text, ",")
	return nil
}
