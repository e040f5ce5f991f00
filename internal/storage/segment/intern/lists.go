package intern

import (
	"iter"
	"unsafe"
)

// Lists numbers the strings of several lists as one, without copying them. The zero value is empty.
type Lists struct {
	lists []List
	// firsts has the number of each list's first string, and then the number of strings.
	firsts []int
	// near has, for every nearEvery-th string, the index of its list.
	near []uint32
}

const nearEvery = 256

// ListsOf returns the Lists of one list.
func ListsOf(list List) *Lists {
	l := new(Lists)
	l.Add(list)
	return l
}

// Add puts a list's strings after the others.
func (l *Lists) Add(list List) {
	if len(l.firsts) == 0 {
		l.firsts = []int{0}
	}
	end := l.firsts[len(l.lists)] + list.Len()
	for len(l.near)*nearEvery < end {
		l.near = append(l.near, uint32(len(l.lists)))
	}
	l.lists, l.firsts = append(l.lists, list), append(l.firsts, end)
}

// At returns string i, without copying it.
func (l *Lists) At(i int) string {
	at := int(l.near[i/nearEvery])
	for l.firsts[at+1] <= i {
		at++
	}
	return l.lists[at].At(i - l.firsts[at])
}

// Each yields the index of each of the numbers, and its string. In large lists it
// is quicker than At, since it fetches each string's memory a while before its turn.
func (l *Lists) Each(numbers []uint32) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		const atOnce, ahead = 64, 8
		var room [atOnce + ahead]string
		for first := 0; first < len(numbers); first += atOnce {
			some := room[:min(len(room), len(numbers)-first)]
			for i := range some {
				some[i] = l.At(int(numbers[first+i]))
			}
			for i, s := range some[:min(atOnce, len(some))] {
				if i+ahead < len(some) {
					prefetch(unsafe.StringData(some[i+ahead]))
				}
				if !yield(first+i, s) {
					return
				}
			}
		}
	}
}
