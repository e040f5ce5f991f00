package known

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite journal/bugs/README.md from the bugs' own files")

const root = "../../.."

// states are those that a bug can have, in the order of the index.
var states = []string{"open", "cannot be fixed", "not reproduced", "undecidable", "fixed"}

var (
	headPattern = regexp.MustCompile(`\A# (.+)\n\s*State: (` + strings.Join(states, "|") + `)\b`)
	callPattern = regexp.MustCompile(`(?m)^\s*(?:[^/\s].*)?known\.(?:Intermittent)?Bug\(\s*\w+,\s*"([^"]+)"`)
	linkPattern = regexp.MustCompile(`\(\.\./journal/bugs/\w+/(bug-[^)#]+)`)
)

// A bug is what the top of its journal file says.
type bug struct{ file, title, state string }

// folder is the one under journal/bugs in which the bug's file belongs.
func (b bug) folder() string {
	if b.state == "fixed" || b.state == "undecidable" {
		return b.state
	}
	return "open"
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func readBugs(t *testing.T) (bugs []bug) {
	t.Helper()
	paths, err := filepath.Glob(root + "/journal/bugs/*/*.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		head := headPattern.FindStringSubmatch(read(t, path))
		if head == nil {
			t.Errorf("%s must start with a title, and then \"State:\" and one of %q", path, states)
			continue
		}
		b := bug{file: filepath.Base(path), title: head[1], state: head[2]}
		if filepath.Base(filepath.Dir(path)) != b.folder() {
			t.Errorf("%s belongs in journal/bugs/%s", path, b.folder())
		}
		bugs = append(bugs, b)
	}
	return bugs
}

func index(bugs []bug) string {
	var text strings.Builder
	text.WriteString("# Bugs\n\nOne entry for each bug: who found it, how it showed, its cause, its fix and its test.\n")
	text.WriteString("`go generate ./internal/testing/known` writes this list from the entries.\n")
	for _, state := range states {
		var lines []string
		for _, b := range bugs {
			if b.state == state {
				lines = append(lines, fmt.Sprintf("- [%s](%s/%s)\n", b.title, b.folder(), b.file))
			}
		}
		if len(lines) > 0 {
			fmt.Fprintf(&text, "\n## %s%s\n\n%s", strings.ToUpper(state[:1]), state[1:], strings.Join(lines, ""))
		}
	}
	return text.String()
}

func TestTheIndexListsEveryBug(t *testing.T) {
	const path = root + "/journal/bugs/README.md"
	want := index(readBugs(t))
	if *update {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if read(t, path) != want {
		t.Error("journal/bugs/README.md is out of date: run go generate ./internal/testing/known")
	}
}

// checkNames fails unless the journal files that something names are exactly those of the bugs in the given states.
func checkNames(t *testing.T, something string, pattern *regexp.Regexp, text string, in ...string) {
	t.Helper()
	var named, unfixed []string
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		named = append(named, match[1])
	}
	for _, b := range readBugs(t) {
		if slices.Contains(in, b.state) {
			unfixed = append(unfixed, b.file)
		}
	}
	for _, file := range unfixed {
		if !slices.Contains(named, file) {
			t.Errorf("%s is not fixed, so %s must name it", file, something)
		}
	}
	for _, file := range named {
		if !slices.Contains(unfixed, file) {
			t.Errorf("%s names %s, which is not open or does not exist", something, file)
		}
	}
}

func TestEveryOpenBugHasATest(t *testing.T) {
	var tests strings.Builder
	eachFile(t, "_test.go", func(_, text string) { tests.WriteString(text) })
	checkNames(t, "a call of known.Bug", callPattern, tests.String(), "open", "cannot be fixed")
}

func TestEveryOpenBugIsAKnownIssue(t *testing.T) {
	checkNames(t, "docs/known-issues.md", linkPattern, read(t, root+"/docs/known-issues.md"), "open", "cannot be fixed", "not reproduced")
}

func TestEveryUndecidableBugIsInTheFaultModel(t *testing.T) {
	_, section, _ := strings.Cut(read(t, root+"/docs/guarantees.md"), "\n## The fault model\n")
	section, _, _ = strings.Cut(section, "\n## ")
	checkNames(t, "the fault model in docs/guarantees.md", linkPattern, section, "undecidable")
}
