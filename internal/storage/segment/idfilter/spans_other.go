//go:build !amd64 || purego

package idfilter

const hasVectors = false

func findByVectors(_ *spans, _, _, _ *uint32, _ int) (count int) { panic("no vectors") }
