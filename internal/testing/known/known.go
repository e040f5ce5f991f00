// Package known runs the tests that show open bugs, and so are expected to fail.
//
//	func TestAnswersSurviveAWrongClock(t *testing.T) {
//		known.Bug(t, "bug-wrong-clock.md", func(t *testing.T) {
//			// An ordinary test of the right behaviour.
//		})
//	}
//
// The body runs in a copy of the test's process, so it may fail, panic, hang or leak, and use any
// helper that takes a *testing.T. The test passes while the bug shows, and fails once the body
// passes, so that a bug which has been fixed cannot stay on record with a test that guards nothing.
// IntermittentBug is for a bug that timing or chance can hide. Its test passes either way.
// With SHARDLIGHT_STRICT=1 the body runs as an ordinary test, and its failure counts.
//
// The package's own tests keep the journal, its index of bugs, these tests and the manual in step.
package known

//go:generate go test -run TestTheIndexListsEveryBug -update

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// strictVariable names the environment variable that makes an expected failure a real one.
const strictVariable = "SHARDLIGHT_STRICT"

// patience is how long a body may run before it counts as hung.
var patience = 2 * time.Minute

// Bug runs body, which must fail because of the bug that journalFile describes.
// journalFile is a literal name in journal/bugs/open. The call must be the last thing that
// its test or subtest does, and whatever comes before it runs twice.
func Bug(t *testing.T, journalFile string, body func(t *testing.T)) {
	t.Helper()
	if run(t, journalFile, body) {
		t.Errorf("the bug in journal/bugs/open/%s no longer shows. If it is fixed, unwrap this test and close the bug, as docs/testing.md says", journalFile)
	}
}

// IntermittentBug is Bug for a body that may pass by chance, or under some timing, although the bug remains.
func IntermittentBug(t *testing.T, journalFile string, body func(t *testing.T)) {
	t.Helper()
	run(t, journalFile, body)
}

// run logs what became of body, and reports whether it passed where it was expected to fail.
func run(t *testing.T, journalFile string, body func(t *testing.T)) (hid bool) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short runs no test that is expected to fail")
	}
	if os.Getenv(strictVariable) != "" {
		t.Logf("known bug: journal/bugs/open/%s", journalFile)
		body(t)
		return false
	}
	output, err := runApart(t)
	result := verdict(t.Name(), output, err)
	t.Logf("known bug journal/bugs/open/%s: %s\n%s", journalFile, result, quote(output))
	return result == didNotShow
}

// runApart runs the test alone and strictly in a new process. It leaves the
// package most of the time that it has left, so that a hung body cannot use it up.
func runApart(t *testing.T) (output string, err error) {
	limit := patience
	if deadline, ok := t.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/4)
	}
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	command := exec.CommandContext(ctx, program, "-test.v", "-test.run="+only(t.Name()))
	command.Env = append(os.Environ(), strictVariable+"=1")
	command.WaitDelay = time.Second // A process that the body left behind may hold the output open.
	printed, err := command.CombinedOutput()
	if ctx.Err() != nil {
		err = fmt.Errorf("still running after %v", limit)
	}
	return string(printed), err
}

// only returns the value of -test.run that picks the named test and no other.
func only(name string) string {
	levels := strings.Split(name, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	return strings.Join(levels, "/")
}

const didNotShow = "DID NOT SHOW this time"

// verdict says what became of the named test, given its process's output and end.
func verdict(name, output string, err error) string {
	switch {
	case !strings.Contains(output, "=== RUN   "+name+"\n"):
		return fmt.Sprintf("DID NOT RUN (%v)", err)
	case strings.Contains(output, "--- SKIP: "+name+" "):
		return "DID NOT RUN (skipped)"
	case strings.Contains(output, "--- PASS: "+name+" "):
		return didNotShow
	}
	return fmt.Sprintf("failed as expected (%v)", err)
}

// quote marks each line of a body's output, so that no reader or tool takes it for this run's own.
func quote(output string) string {
	return "| " + strings.ReplaceAll(strings.TrimSpace(output), "\n", "\n| ")
}
