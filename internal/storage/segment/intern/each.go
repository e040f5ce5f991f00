package intern

import "iter"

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
		var strings [2][stringsAtOnce]string
		bound := func(at int) int { return min(max(at, 0), len(numbers)) }
		for first := -2 * stringsAtOnce; first < len(numbers); first += stringsAtOnce {
			l.fetchBounds(numbers[bound(first+2*stringsAtOnce):bound(first+3*stringsAtOnce)])
			turn := first / stringsAtOnce & 1
			l.fetch(numbers[bound(first+stringsAtOnce):bound(first+2*stringsAtOnce)], strings[1-turn][:])
			for _, s := range strings[turn][:bound(first+stringsAtOnce)-bound(first)] {
				if !yield(s) {
					return
				}
			}
		}
	}
}

const stringsAtOnce = 16

func (l *List) fetchBounds(numbers []uint32) {
	var wanted [stringsAtOnce]uintptr
	for i, number := range numbers {
		wanted[i] = addressOf(l.Ends, int(number))
	}
	PrefetchAll(wanted[:len(numbers)])
}

// fetch sets strings to those with the numbers, and asks for the start of each.
func (l *List) fetch(numbers []uint32, strings []string) {
	const lineBytes = 64
	var wanted [3 * stringsAtOnce]uintptr
	for i, number := range numbers {
		strings[i] = l.At(int(number))
		start, size := addressOf(Bytes(strings[i]), 0), uint64(len(strings[i]))
		wanted[3*i], wanted[3*i+1], wanted[3*i+2] = start, start+uintptr(least(size, lineBytes)), start+uintptr(least(size, 2*lineBytes))
	}
	PrefetchAll(wanted[:3*len(numbers)])
}
