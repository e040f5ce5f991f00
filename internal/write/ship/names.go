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
// app-2027-01-05T10-00-00.log, each perhaps compressed.
var (
	rotationSuffix    = regexp.MustCompile(`[._-](\d[\d._T-]*|old|bak|prev|previous)$`)
	compressionSuffix = regexp.MustCompile(`\.(gz|zst|zstd|xz|bz2)$`)
	digits            = regexp.MustCompile(`\d+`)
	// generationSuffix is a name that passes from each generation to the next.
	generationSuffix = regexp.MustCompile(`\.\d{1,3}$`)
	rotationInfix    = regexp.MustCompile(`[._-]\d{4}-?\d\d-?\d\d[\d._T-]*(\.[A-Za-z]+)$`)
)

// familyOf returns the path that a file had before it was rotated.
func familyOf(path string) filename {
	dir, name := filepath.Split(withoutCompression(path))
	plain := rotationSuffix.ReplaceAllString(name, "")
	if plain == name {
		plain = rotationInfix.ReplaceAllString(name, "$1")
	}
	return filename(dir + cmp.Or(plain, name))
}

func withoutCompression(path string) string { return compressionSuffix.ReplaceAllString(path, "") }

// stemOf returns a log's path without its extension.
func stemOf(family filename) string {
	return strings.TrimSuffix(string(family), filepath.Ext(string(family)))
}

// shapeOf returns a path with a mark for each number that is not part of the
// log's own name. The generations of a log have one shape, such as app_#.log.
func shapeOf(path string, family filename) filename {
	kept := stemOf(family)
	if !strings.HasPrefix(path, kept) {
		kept, _ = filepath.Split(path)
	}
	return filename(kept + digits.ReplaceAllString(withoutCompression(path[len(kept):]), "#"))
}

// isNumbered reports whether a path is a log's with only numbers added, such as app_1.log.
func isNumbered(path string, family filename) bool {
	added, ok := strings.CutPrefix(string(shapeOf(path, family)), stemOf(family))
	added = strings.TrimSuffix(added, filepath.Ext(string(family)))
	return ok && added != "" && added[0] != '#' && strings.Trim(added, "#._-T") == ""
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
	suffix := func(f *file) int { return len(withoutCompression(f.path)) - len(f.Family) }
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
