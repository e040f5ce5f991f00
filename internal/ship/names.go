package ship

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// What rotation adds to a name: app.log.1, app.log-20270105, app.log.old, and
// app-2027-01-05T10-00-00.log, each perhaps with .gz.
var (
	rotationSuffix = regexp.MustCompile(`[._-](\d[\d._T-]*|old|bak)$`)
	rotationInfix  = regexp.MustCompile(`[._-]\d{4}-?\d\d-?\d\d[\d._T-]*(\.[A-Za-z]+)$`)
)

// familyOf returns the path that a file had before it was rotated.
func familyOf(path string) filename {
	dir, name := filepath.Split(strings.TrimSuffix(path, ".gz"))
	plain := rotationSuffix.ReplaceAllString(name, "")
	if plain == name {
		plain = rotationInfix.ReplaceAllString(name, "$1")
	}
	return filename(dir + cmp.Or(plain, name))
}

// patterns are the files that the user asked for, as absolute paths or globs.
type patterns []string

func (p patterns) match(path filename) bool {
	return slices.ContainsFunc(p, func(pattern string) bool {
		matched, _ := filepath.Match(pattern, string(path)) // a malformed pattern is a plain name
		return matched || pattern == string(path)
	})
}

// expand returns the paths that a pattern names now.
func expand(pattern string) []string {
	if _, err := os.Lstat(pattern); err == nil {
		return []string{pattern} // even if it has brackets in it
	}
	paths, _ := filepath.Glob(pattern) // a malformed pattern names nothing
	return paths
}

// candidate is a file in a listing.
type candidate struct {
	path   string // with no symbolic links
	named  filename
	family filename
	info   fs.FileInfo
}

// original reports whether the file is not a rotated one, by its name.
func (c *candidate) original() bool { return c.path == string(c.family) }

// olderFirst puts rotated files before those being written, the oldest first.
func olderFirst(a, b *file) int {
	switch aLive, bLive := a.original && !a.rotated, b.original && !b.rotated; {
	case aLive && bLive:
		return 0
	case aLive:
		return 1
	case bLive:
		return -1
	}
	byName := strings.Compare(a.path, b.path)
	suffix := func(f *file) int { return len(strings.TrimSuffix(f.path, ".gz")) - len(f.Family) }
	if max(suffix(a), suffix(b)) <= len(".999") {
		byName = -byName // app.log.2 is older than app.log.1, unlike dates
	}
	return cmp.Or(a.info.ModTime().Compare(b.info.ModTime()), byName)
}

func identityOf(info fs.FileInfo) identity {
	stat := info.Sys().(*syscall.Stat_t)
	return identity{uint64(stat.Dev), stat.Ino} //nolint:unconvert // Dev is narrower on some systems
}

func deleted(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink == 0 }

func unchanged(was, is fs.FileInfo) bool {
	return was.Size() == is.Size() && was.ModTime().Equal(is.ModTime())
}
