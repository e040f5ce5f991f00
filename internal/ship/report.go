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

func (r *reporter) resolved(path string) { delete(r.problems, path) }
