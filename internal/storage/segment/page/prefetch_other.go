//go:build !amd64 || purego

package page

func prefetch([]byte) {}
