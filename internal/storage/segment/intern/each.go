package intern

import (
	"iter"
	"unsafe"
)

// AppendEach copies some strings to the end of the list.
func (l *List) AppendEach(values []string) {
	text, ends := l.Text, Grow(l.Ends, len(values))
	for _, v := range values {
		text = append(Grow(text, len(v)), v...)
		ends = append(ends, uint32(len(text)))
	}
	l.Text, l.Ends = text, ends
}

// Strings appends every string to dst, without copying any.
func (l *List) Strings(dst []string) []string {
	var start uint32
	for _, end := range l.Ends {
		dst, start = append(dst, String(l.Text[start:end])), end
	}
	return dst
}

// Each yields the strings with the given numbers. In a large list it is quicker
// than At, since it fetches each string's memory a while before its turn.
func (l *List) Each(numbers []uint32) iter.Seq[string] {
	return func(yield func(string) bool) {
		const atOnce, ahead = 64, 8
		var room [atOnce + ahead]string
		for first := 0; first < len(numbers); first += atOnce {
			some := room[:min(len(room), len(numbers)-first)]
			for i := range some {
				some[i] = l.At(int(numbers[first+i]))
			}
			for i, s := range some[:min(atOnce, len(some))] {
				if i+ahead < len(some) {
					Prefetch(unsafe.StringData(some[i+ahead]))
				}
				if !yield(s) {
					return
				}
			}
		}
	}
}
