// Package shortsuite selects the tests that `go test -short` runs in a package whose tests are too long for 2 cores.
// TestMain calls it. Without -short, or with -run or -skip, it selects nothing.
package shortsuite

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Include runs only the tests whose names match one of patterns. It panics if a pattern matches no test, also without -short.
func Include(patterns ...string) {
	if err := checkPatterns(".", patterns); err != nil {
		panic(err)
	}
	setFilter("test.run", patterns)
}

// Exclude omits the tests that match one of patterns, which have the syntax of -skip.
func Exclude(patterns ...string) { setFilter("test.skip", patterns) }

func setFilter(flagName string, patterns []string) {
	flag.Parse()
	if !testing.Short() || flag.Lookup("test.run").Value.String()+flag.Lookup("test.skip").Value.String() != "" {
		return
	}
	if err := flag.Set(flagName, strings.Join(patterns, "|")); err != nil {
		panic(err)
	}
}

// checkPatterns requires that each of patterns occurs in the name of a test in directory, unless that has no test files.
func checkPatterns(directory string, patterns []string) error {
	paths, err := filepath.Glob(filepath.Join(directory, "*_test.go"))
	if err != nil || len(paths) == 0 {
		return err
	}
	var names []byte
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for _, match := range regexp.MustCompile(`(?m)^func (Test\w*)\(`).FindAllSubmatch(source, -1) {
			names = append(append(names, match[1]...), '\n')
		}
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + pattern).Match(names) {
			return fmt.Errorf("the pattern %q of shortsuite.Include matches no test of the package", pattern)
		}
	}
	return nil
}
