//go:build !amd64 || purego

package lex

const hasCompress = false

func compress([]parting, string, *byte, *byte) (patternBytes, wordBytes int) { panic("no vectors") }

func expandByVectors(*Columns, []edges, *byte, uint32, uint64) { panic("no vectors") }
