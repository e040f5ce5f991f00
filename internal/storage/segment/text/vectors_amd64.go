//go:build !purego

package text

import (
	"golang.org/x/sys/cpu"

	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

var hasVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2 &&
	cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// listKnown takes the three steps of wordIndex.addInSteps in one loop, keysAhead apart. It stops at the first key whose entry it has not guessed.
// It starts from -2 * keysAhead, or else from a key whose likely entry has been put right. It writes up to two postings for each key.
//
//go:noescape
func listKnown(x *wordIndex, keys []wordKey, numbers *uint32, from int, out *posting) (unknown, written int)

// unpackByVectors is placeBlock.unpackByBits for runs of up to maxVectorRunBits.
//
//go:noescape
func unpackByVectors(b *placeBlock, runs *placedRuns, block []byte) (last, starts int64)

// Assembly sees only its own package's constants.
const lettersClass, joinedClass = lex.EndsInLetters, lex.Joined //nolint:unused // spelling_amd64.s uses them

// describeByVectors is spellings.describeByWords. All the lists have room for a vector after n + 1 words.
//
//go:noescape
func describeByVectors(s *spellings, starts, ends, digitEnds, classes *uint32, n int, limit uint32, flags keyFlags)

// findChangedByVectors is spellings.findChanged for at least one word.
//
//go:noescape
func findChangedByVectors(s *spellings, changed *uint32, open []openRun, text *byte) (count int)
