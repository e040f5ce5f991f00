package ship

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// What rotation adds to a name: app.log.1, app.log-20270105, app.log.old, and
// app-2027-01-05T10-00-00.log, each perhaps compressed.
var (
	rotationSuffix = regexp.MustCompile(`^([._-](\d[\d._T-]*|old|bak|prev|previous))+$`)
	rotationInfix  = regexp.MustCompile(`^[._-]\d{4}-?\d\d-?\d\d[\d._T-]*(\.[A-Za-z]+)$`)
	digits         = regexp.MustCompile(`\d+`)
	// nameDate is a date with the year first, and perhaps a time of day.
	nameDate = regexp.MustCompile(`^[._-]20\d\d-?[01]\d-?[0-3]\d([T_-]?[0-2]\d-?[0-5]\d-?[0-5]\d\b)?`)
	// leadingDate is such a date before a name.
	leadingDate = regexp.MustCompile(`^20\d\d[._-]?[01]\d[\d._T-]*[._-]`)
	// generationSuffix is a name that passes from each generation to the next.
	generationSuffix = regexp.MustCompile(`\.\d{1,3}$`)
	// rsyncName is the name under which rsync builds the next version of a file.
	rsyncName   = regexp.MustCompile(`^(.*/)\.([^/]+)\.[A-Za-z0-9]{6}$`)
	shortNumber = regexp.MustCompile(`^(.*)[._-](\d{1,3})$`)
)

// ancestorsOf returns every path that rotation could have turned into this one,
// the nearest first. A name alone does not say which of them is the log:
// worker-1.2 may come from worker-1, or from worker.
func ancestorsOf(path string) (ancestors []filename) {
	dir, name := filepath.Split(withoutCompression(path))
	if dir+name != path && name != "" {
		ancestors = append(ancestors, filename(dir+name))
	}
	names := []string{name}
	for i := len(name) - 1; i > 0; i-- {
		if isSeparator(name[i]) && rotationSuffix.MatchString(name[i:]) {
			names, ancestors = append(names, name[:i]), append(ancestors, filename(dir+name[:i]))
		}
	}
	for _, name := range names {
		for i := len(name) - 1; i > 0; i-- {
			if isSeparator(name[i]) && rotationInfix.MatchString(name[i:]) {
				ancestors = append(ancestors, filename(dir+name[:i]+filepath.Ext(name)))
			}
		}
	}
	return ancestors
}

func isSeparator(c byte) bool { return c == '.' || c == '_' || c == '-' }

// familyOf returns a path without anything that rotation could have added. A
// family may hold several logs. Its files are listed together, and read in turn.
func familyOf(path string) filename {
	if ancestors := ancestorsOf(path); len(ancestors) > 0 {
		return ancestors[len(ancestors)-1]
	}
	return filename(path)
}

func withoutCompression(path string) string {
	switch suffix := filepath.Ext(path); suffix {
	case ".gz", ".zst", ".zstd", ".xz", ".bz2":
		return strings.TrimSuffix(path, suffix)
	}
	return path
}

func withoutGeneration(path string) string {
	path = withoutCompression(path)
	if suffix := filepath.Ext(path); generationSuffix.MatchString(suffix) {
		return strings.TrimSuffix(path, suffix)
	}
	return path
}

// temporarySuffix is on the name of a file that rotation is still working on.
const temporarySuffix = ".tmp"

// isBackup reports whether a name is the one that people give to copies.
func isBackup(path string) bool { return strings.HasSuffix(withoutCompression(path), "bak") }

// stemOf returns a log's path without its extension.
func stemOf(log filename) string {
	return strings.TrimSuffix(string(log), filepath.Ext(string(log)))
}

// shapeOf returns a path with a mark for each number that is not part of the
// log's own name. The generations of a log have one shape, such as app_#.log.
func shapeOf(path string, log filename) filename {
	kept := stemOf(log)
	if !strings.HasPrefix(path, kept) {
		kept, _ = filepath.Split(path)
	}
	return filename(kept) + shapeAfter(kept, path)
}

// shapeAfter returns what follows a prefix in a path, with a mark for each number.
func shapeAfter(prefix, path string) filename {
	rest, ok := strings.CutPrefix(path, prefix)
	if !ok {
		return ""
	}
	return filename(digits.ReplaceAllString(withoutCompression(rest), "#"))
}

// isNumbered reports whether a path is a log's with only numbers added, such as app_1.log or 2027-01-05-app.log.
func isNumbered(path string, log filename) bool {
	if !strings.HasPrefix(path, stemOf(log)) {
		dir, name := filepath.Split(path)
		if !strings.HasPrefix(name, "20") {
			return false
		}
		undated := dir + name[len(leadingDate.FindString(name)):]
		return undated != path && (withoutCompression(undated) == string(log) || isNumbered(undated, log))
	}
	added, ok := strings.CutPrefix(string(shapeOf(path, log)), stemOf(log))
	added = strings.TrimSuffix(added, filepath.Ext(string(log)))
	return ok && added != "" && added[0] != '#' && strings.Trim(added, "#._-T") == ""
}

// sortOldestFirst puts files in the order in which they are read. A time of modification that a
// compressor gave says nothing of the text's age, so such a log's generations go by the dates in their names.
func sortOldestFirst(files []*file) {
	slices.SortStableFunc(files, olderFirst)
	places, restamped := map[filename][]int{}, map[filename]bool{}
	for i, f := range files {
		if f.dateInName() != "" {
			places[f.Log] = append(places[f.Log], i)
			restamped[f.Log] = restamped[f.Log] || f.isRestamped()
		}
	}
	for log, places := range places {
		if !restamped[log] {
			continue
		}
		dated := make([]*file, len(places))
		for i, place := range places {
			dated[i] = files[place]
		}
		slices.SortStableFunc(dated, func(a, b *file) int { return strings.Compare(a.dateInName(), b.dateInName()) })
		for i, place := range places {
			files[place] = dated[i]
		}
	}
}

// dateInName returns the digits of the date, and any time of day, that rotation has added to a file's name.
func (f *file) dateInName() string {
	added, ok := strings.CutPrefix(f.lastName(), stemOf(f.Log))
	if !ok || f.isLive() {
		return ""
	}
	return strings.Join(digits.FindAllString(nameDate.FindString(strings.TrimPrefix(added, filepath.Ext(string(f.Log)))), -1), "")
}

// isLive reports whether a file is the one under its log's own name.
func (f *file) isLive() bool { return f.original && !f.rotated }

// isRestamped reports whether a file may have the time at which it was compressed, and not that of its text.
func (f *file) isRestamped() bool { return f.Packed && f.info.ModTime().UnixNano() >= f.Born }

// olderFirst puts rotated files before those being written, the oldest first.
func olderFirst(a, b *file) int {
	switch aLive, bLive := a.isLive(), b.isLive(); {
	case aLive && bLive:
		return 0
	case aLive:
		return 1
	case bLive:
		return -1
	}
	return cmp.Or(a.info.ModTime().Compare(b.info.ModTime()), olderName(a.lastName(), b.lastName(), a.Log))
}

// lastName returns a file's path or, if it is deleted, that of the archive which was made of it.
func (f *file) lastName() string {
	if f.heir != nil {
		return f.heir.path
	}
	return f.path
}

// olderName orders two generations of a log by their names. Dates rise, but
// app.log.10 is older than app.log.9.
func olderName(a, b string, log filename) int {
	x, y := shortNumber.FindStringSubmatch(withoutCompression(a)), shortNumber.FindStringSubmatch(withoutCompression(b))
	if x == nil || y == nil || x[1] != y[1] || x[1] != string(log) && strings.TrimRight(x[1], "0123456789") != x[1] {
		return strings.Compare(a, b)
	}
	m, _ := strconv.Atoi(x[2]) // they are digits
	n, _ := strconv.Atoi(y[2])
	return cmp.Compare(n, m)
}

func identityOf(info fs.FileInfo) identity {
	stat := info.Sys().(*syscall.Stat_t)
	return identity{uint64(stat.Dev), stat.Ino} //nolint:unconvert // Dev is narrower on some systems
}

func deleted(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink == 0 }

// modifiedBefore reports whether a file was surely last written before a time.
// Some tools, such as bzip2, keep only the whole seconds of that time.
func modifiedBefore(info fs.FileInfo, t time.Time) bool {
	if info.ModTime().Nanosecond() == 0 {
		t = t.Truncate(time.Second)
	}
	return info.ModTime().Before(t)
}

func unchanged(was, is fs.FileInfo) bool {
	return was.Size() == is.Size() && was.ModTime().Equal(is.ModTime())
}

// isWithin reports whether a path is a directory's, or lies below it.
func isWithin(path, dir string) bool { return strings.HasPrefix(path+"/", dir+"/") }

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}
