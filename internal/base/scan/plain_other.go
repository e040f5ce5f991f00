//go:build !amd64 || purego

package scan

// plainUntil returns the index, from i, of the first byte that is not plain.
func plainUntil(s string, i int) int { return plainUntilByWords(s, i) }

// markSpecials sets a bit of marks for each byte of text that is not plain, and clears the others.
func markSpecials(marks []byte, text string) { markByWords(marks, text) }

// CountUnusual returns how many bytes of a text are not plain, or not ASCII.
func CountUnusual(text []byte) int { return countUnusualBytes(text) }
