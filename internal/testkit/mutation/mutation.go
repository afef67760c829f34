// Package mutation shows that a test detects a planted bug. It recompiles the
// test with edited sources through `go test -overlay`, so product code needs no
// bug switches and the working tree is never modified.
package mutation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

// maxMemoryBytes limits the test process of a planted bug, which may allocate without end.
const maxMemoryBytes = 8 << 30

// Edit replaces Old, which must occur exactly once in File, with New.
type Edit struct {
	File     string // Relative to the module root.
	Old, New string
}

// NewProtocolEdits returns an edit of file, below internal/protocol, for each pair of old and new text.
func NewProtocolEdits(file string, pairs ...string) (edits []Edit) {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		edits = append(edits, Edit{File: "internal/protocol/" + file, Old: pairs[0], New: pairs[1]})
	}
	return edits
}

// Mutation is a bug and the test that must detect it.
type Mutation struct {
	Edits []Edit
	// Package is relative to the module root, such as "./internal/protocol/ordering".
	Package string
	// Run is the -run pattern. It must not select the test that plants the bug.
	Run string
	// Arguments are further arguments of go test, such as flags of the test binary.
	Arguments []string
	// ExpectedFailure is a regular expression that the failing test's output matches.
	ExpectedFailure string
}

// RequireDetection fails t unless the mutated code compiles and its test fails
// with the expected output, which it returns.
func RequireDetection(t *testing.T, m Mutation) string {
	t.Helper()
	output, err := m.runTest(t.Context(), t.TempDir(), getTimeout(t))
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return output
}

// getTimeout returns the time until the deadline of t, or 0 if it has none. A planted bug may loop without end,
// but any shorter limit would depend on the share of the CPUs that its process gets among the other mutations.
func getTimeout(t *testing.T) time.Duration {
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		return time.Until(deadline)
	}
	return 0
}

func (m *Mutation) runTest(ctx context.Context, temporaryDirectory string, timeout time.Duration) (output string, err error) {
	expected, err := regexp.Compile(m.ExpectedFailure)
	if err != nil || m.ExpectedFailure == "" || m.Run == "" || len(m.Edits) == 0 {
		return "", errors.Join(errors.New("a mutation needs Edits, Run and a valid ExpectedFailure"), err)
	}
	root, err := findModuleRoot(ctx)
	if err != nil {
		return "", err
	}
	overlayPath, err := writeOverlay(root, temporaryDirectory, m.Edits)
	if err != nil {
		return "", err
	}
	arguments := []string{
		"test", "-overlay", overlayPath, "-vet=off", "-count=1", "-failfast", "-timeout", timeout.String(),
		"-exec", fmt.Sprintf(`sh -c 'ulimit -S -d %d; exec "$0" "$@"'`, maxMemoryBytes>>10), "-run", m.Run, m.Package,
	}
	command := exec.CommandContext(ctx, "go", append(arguments, m.Arguments...)...)
	// A test with a high GOGC would otherwise reach maxMemoryBytes with garbage alone.
	command.Dir, command.Env = root, append(os.Environ(), "GOMEMLIMIT="+strconv.Itoa(maxMemoryBytes/2))
	combined, err := command.CombinedOutput()
	output = string(combined)
	switch {
	case err == nil:
		return output, fmt.Errorf("test %q of %s did not detect the mutation", m.Run, m.Package)
	case strings.Contains(output, "[build failed]") || strings.Contains(output, "[setup failed]"):
		return output, errors.New("the mutated code does not compile")
	case !expected.MatchString(output):
		return output, fmt.Errorf("test %q failed (%w), but its output does not match %q", m.Run, err, m.ExpectedFailure)
	}
	return output, nil
}

// BuildExecutable returns the path of a temporary build of mainPackage, which is relative to the module root, with edits.
func BuildExecutable(t testing.TB, mainPackage string, edits []Edit) string {
	t.Helper()
	root, err := findModuleRoot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	overlayPath, err := writeOverlay(root, directory, edits)
	if err != nil {
		t.Fatal(err)
	}
	executable := filepath.Join(directory, filepath.Base(mainPackage))
	build := exec.CommandContext(t.Context(), "go", "build", "-C", root, "-buildvcs=false", "-overlay", overlayPath, "-o", executable, mainPackage)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return executable
}

func findModuleRoot(ctx context.Context) (string, error) {
	modulePath, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(modulePath))), nil
}

func writeOverlay(root, temporaryDirectory string, edits []Edit) (overlayPath string, err error) {
	replacements := make(map[string]string)
	for i, edit := range edits {
		path := filepath.Join(root, edit.File)
		currentPath, isEdited := replacements[path]
		if !isEdited {
			currentPath, replacements[path] = path, filepath.Join(temporaryDirectory, strconv.Itoa(i)+".go")
		}
		source, err := os.ReadFile(currentPath)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), edit.Old); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once; update the mutation", edit.File, edit.Old, count)
		}
		if err := os.WriteFile(replacements[path], []byte(strings.Replace(string(source), edit.Old, edit.New, 1)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(temporaryDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
