package ship

import (
	"errors"
	"fmt"
	"io/fs"
)

// reporter tells the user what went wrong, once for each file.
type reporter struct {
	tell     func(string)
	problems map[string]string
	told     map[string]bool // the notices that are given only once
	lost     bool            // lines may have gone unread, for good
}

func (r *reporter) notice(format string, args ...any) { r.tell(fmt.Sprintf(format, args...)) }

func (r *reporter) problem(path string, err error) {
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		err = pathErr.Err
	}
	if r.problems[path] != err.Error() {
		r.problems[path] = err.Error()
		r.notice("cannot read all of %s: %v", path, err)
	}
}

// notUTF8 is no failure: a stray byte must not stop a log, and the cluster keeps any bytes.
func (r *reporter) notUTF8(name string) {
	r.once("%s is not UTF-8, so its bytes are stored as they are, and some words cannot be found. "+
		"Name its encoding, as in --encoding windows-1252, or say --encoding utf-8 if these are stray bytes", shownName(name))
}

func shownName(input string) string {
	if input == "-" {
		return "standard input"
	}
	return input
}

func (r *reporter) once(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !r.told[text] {
		r.told[text] = true
		r.tell(text)
	}
}

// loss tells of lines that may be lost, and makes the run fail at its end.
func (r *reporter) loss(format string, args ...any) {
	r.lost = true
	r.notice(format, args...)
}

func (r *reporter) resolved(path string) { delete(r.problems, path) }
