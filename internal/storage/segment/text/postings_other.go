//go:build !amd64 || purego

package text

// hasVectors is false, so addRunsByVectors is not called.
const hasVectors = false

func addRunsByVectors(_ []uint64, _ []byte, at, end int) (_, _ int) { return at, end }
