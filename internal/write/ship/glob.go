package ship

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// anyDepth, as a whole name in a glob, stands for any number of directories, or none.
const anyDepth = "**"

// patterns are the files that the user asked for, as absolute paths or globs. None ends in anyDepth.
type patterns []string

func (p patterns) match(path filename) bool {
	return slices.Contains(p, string(path)) || slices.ContainsFunc(p, func(pattern string) bool {
		if !strings.Contains(pattern, anyDepth) && !strings.ContainsAny(pattern, `[\`) {
			return matchName(pattern, string(path))
		}
		return matchNames(stepsTo(pattern), stepsTo(string(path)))
	})
}

func matchNames(pattern, names []string) bool {
	switch {
	case len(pattern) == 0, len(names) == 0:
		return len(pattern) == len(names)
	case pattern[0] == anyDepth:
		return matchNames(pattern[1:], names) || matchNames(pattern, names[1:])
	}
	return matchName(pattern[0], names[0]) && matchNames(pattern[1:], names[1:])
}

// matchName lets a name match itself, even if it has brackets or is a malformed glob.
func matchName(pattern, name string) bool {
	matched, _ := filepath.Match(withCarets(pattern), name)
	return matched || pattern == name
}

// globPart is an escaped character, or a class of characters.
var globPart = regexp.MustCompile(`\\.|\[(\\.|[^]])*\]`)

// namedClass is one of the shell's, such as [[:digit:]], which filepath.Match would take for its letters.
var namedClass = regexp.MustCompile(`\[[^]/]*\[:[a-z]+:\]`)

// withCarets spells the shell's [!a] as filepath.Match does.
func withCarets(pattern string) string {
	if !strings.Contains(pattern, "[!") {
		return pattern
	}
	return globPart.ReplaceAllStringFunc(pattern, func(part string) string {
		if rest, negated := strings.CutPrefix(part, "[!"); negated {
			return "[^" + rest
		}
		return part
	})
}

// listing expands globs. Unlike filepath.Glob, it reports the directories that it cannot look into.
type listing struct {
	failed   func(path string, err error)
	expanded map[string][]string // Globs that start alike share a walk.
}

func newListing(failed func(path string, err error)) listing {
	return listing{failed, map[string][]string{}}
}

// expand returns the paths that an absolute pattern names.
func (l listing) expand(pattern string) []string {
	paths, known := l.expanded[pattern]
	if known {
		return paths
	}
	parent, last := filepath.Dir(pattern), filepath.Base(pattern)
	if _, err := os.Lstat(pattern); err == nil && last != anyDepth || parent == pattern {
		paths = []string{pattern}
	} else if last == anyDepth {
		paths = l.descend(l.expand(parent))
	} else {
		for _, dir := range l.expand(parent) {
			paths = append(paths, l.matchIn(dir, last)...)
		}
	}
	l.expanded[pattern] = paths
	return paths
}

func (l listing) matchIn(dir, pattern string) (paths []string) {
	if !strings.ContainsAny(pattern, `*?[\`) {
		path := filepath.Join(dir, pattern)
		if _, err := os.Lstat(path); l.check(path, err) {
			return []string{path}
		}
		return nil
	}
	entries, err := os.ReadDir(dir)
	l.check(dir, err)
	for _, entry := range entries {
		if matchName(pattern, entry.Name()) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths
}

// descend returns some directories and all below them, each once. Links are followed last, so a directory keeps its own name, and a loop ends.
func (l listing) descend(queue []string) (dirs []string) {
	seen := map[identity]bool{}
	var links []string
	for queue = slices.Clone(queue); len(queue)+len(links) > 0; queue = queue[1:] {
		if len(queue) == 0 {
			queue, links = links, nil
		}
		dir := queue[0]
		info, err := os.Stat(dir)
		if errors.Is(err, syscall.ELOOP) || !l.check(dir, err) || !info.IsDir() || seen[identityOf(info)] {
			continue
		}
		dirs, seen[identityOf(info)] = append(dirs, dir), true
		entries, err := os.ReadDir(dir)
		l.check(dir, err)
		for _, entry := range entries {
			if entry.IsDir() {
				queue = append(queue, filepath.Join(dir, entry.Name()))
			} else if entry.Type()&fs.ModeSymlink != 0 {
				links = append(links, filepath.Join(dir, entry.Name()))
			}
		}
	}
	return dirs
}

// check reports whether a call has succeeded. That there is nothing at its path is no failure.
func (l listing) check(path string, err error) bool {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		l.failed(path, err)
	}
	return err == nil
}
