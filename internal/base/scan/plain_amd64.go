//go:build !purego

package scan

const vectorBytes = 32

// plainUntil returns the index, from i, of the first byte that is not plain.
func plainUntil(s string, i int) int {
	if len(s) < vectorBytes || i > len(s) {
		return plainUntilByWords(s, i)
	}
	return plainVectors(s, i)
}

// plainVectors is plainUntil for a string of at least vectorBytes.
//
//go:noescape
func plainVectors(s string, i int) int

// markSpecials sets a bit of marks for each byte of text that is not plain, and clears the others.
func markSpecials(marks []byte, text string) {
	if len(text) < vectorBytes {
		markByWords(marks, text)
		return
	}
	markVectors(&marks[0], text)
}

// markVectors is markSpecials for a text of at least vectorBytes. It writes four bytes at a time.
//
//go:noescape
func markVectors(marks *byte, text string)

// CountUnusual returns how many bytes of a text are not plain, or not ASCII.
func CountUnusual(text []byte) int {
	whole := len(text) &^ 15
	return countVectors(text[:whole]) + countUnusualBytes(text[whole:])
}

// countVectors is CountUnusual for a multiple of 16 bytes.
//
//go:noescape
func countVectors(text []byte) int
