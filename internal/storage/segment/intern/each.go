package intern

import (
	"iter"
	"unsafe"
)

// AppendAll appends every string, without copying any.
func (l *List) AppendAll(dst []string) []string {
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
