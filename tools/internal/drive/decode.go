package drive

import (
	"encoding/json"
	"errors"
	"strings"
)

var errMalformed = errors.New("malformed JSON")

// decoder walks a JSON object of strings, numbers and objects. encoding/json
// would be slower than the exports that it has to time.
type decoder struct {
	text string
	err  error
}

// members calls visit with each name and value, and the name of the object that
// holds them, which is "" at the top.
func (d *decoder) members(object string, visit func(object, name, value string)) {
	d.expect('{')
	for first := true; d.err == nil && !d.take('}'); first = false {
		if !first {
			d.expect(',')
		}
		name := d.string()
		d.expect(':')
		switch {
		case strings.HasPrefix(d.text, `"`):
			visit(object, name, d.string())
		case strings.HasPrefix(d.text, "{"):
			d.members(name, visit)
		default:
			end := max(0, strings.IndexAny(d.text, ",}"))
			visit(object, name, d.text[:end])
			d.text = d.text[end:]
		}
	}
}

func (d *decoder) take(c byte) bool {
	if len(d.text) == 0 || d.text[0] != c {
		return false
	}
	d.text = d.text[1:]
	return true
}

func (d *decoder) expect(c byte) {
	if !d.take(c) {
		d.err = errMalformed
	}
}

func (d *decoder) string() string {
	quoted := d.text
	d.expect('"')
	if end := strings.IndexByte(d.text, '"'); end >= 0 && strings.IndexByte(d.text[:end], '\\') < 0 {
		s := d.text[:end]
		d.text = d.text[end+1:]
		return s
	}
	for i := 1; i < len(quoted); i++ {
		switch quoted[i] {
		case '\\':
			i++
		case '"':
			var s string
			d.err = errors.Join(d.err, json.Unmarshal([]byte(quoted[:i+1]), &s))
			d.text = quoted[i+1:]
			return s
		}
	}
	d.err = errMalformed
	return ""
}
