package query

import "strings"

// EscapedElements yields the elements of v that have an escape, if v is an array. Each lies in scratch. Every other
// element stands in v's own text as it is, between separators, so that text has its words and phrases.
func EscapedElements(v string, scratch *[]byte, yield func(element string)) {
	if strings.IndexByte(v, '\\') < 0 || !isArray(v) {
		return
	}
	r := arrayReader{scratch: scratch, text: v, everyMember: true, onlyEscaped: true}
	r.value(0, "", func(element string) bool {
		yield(element)
		return false
	})
}
