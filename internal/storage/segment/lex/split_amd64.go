//go:build !purego

package lex

import "golang.org/x/sys/cpu"

var hasCompress = hasWideVectors && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2

// compress copies the bytes of a text as the partings say, and returns how many went each way. It may spoil 64 bytes after each.
//
//go:noescape
func compress(partings []parting, text string, pattern, words *byte) (patternBytes, wordBytes int)

// expandByVectors is expandByBits. It may spoil 32 items after the words, in each list.
//
//go:noescape
func expandByVectors(c *Columns, all []edges, text *byte, base uint32, tag uint64)
