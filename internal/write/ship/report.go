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
	foreign  map[string]bool // the inputs that were found not to be UTF-8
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
	if name == "-" {
		name = "standard input"
	}
	if !r.foreign[name] {
		r.foreign[name] = true
		r.notice("%s is not UTF-8, so its bytes are stored as they are, and some words cannot be found. "+
			"Name its encoding, as in --encoding windows-1252, or say --encoding utf-8 if these are stray bytes", name)
	}
}

func (r *reporter) resolved(path string) { delete(r.problems, path) }
