//go:build !amd64 || purego

package intern

func Prefetch(*byte) {}
