//go:build !amd64 || purego

package packed

func unpackNarrow(Lane, uint64, *Values) bool { return false }
