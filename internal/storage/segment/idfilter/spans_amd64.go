//go:build !purego

package idfilter

import (
	"golang.org/x/sys/cpu"

	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

var hasVectors = cpu.X86.HasAVX512BW && cpu.X86.HasBMI2

// Assembly sees only its own package's constants.
const digitClass, joinedClass, characters = lex.Digit, lex.Joined, lex.Characters //nolint:unused // spans_amd64.s uses them

// findByVectors is spans.findByWords for at least one word. It reads 16 items past the words, and may spoil 16 past the spans.
//
//go:noescape
func findByVectors(s *spans, starts, ends, classes *uint32, words int) (count int)
