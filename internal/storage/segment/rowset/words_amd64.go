//go:build !purego

package rowset

import "golang.org/x/sys/cpu"

// The functions here take eight words at a time, and return how many words they have done.
// They do none if the processor lacks the instructions.
//
//nolint:unused // The assembly reads them.
var (
	hasVectors      = cpu.X86.HasAVX2
	hasVectorCounts = cpu.X86.HasAVX512VPOPCNTDQ
)

//go:noescape
func andByVectors(s, other Set) int

//go:noescape
func orByVectors(s, other Set) int

//go:noescape
func andNotByVectors(s, other Set) int

// orShiftedByVectors reads one more word of other than s has.
//
//go:noescape
func orShiftedByVectors(s, other Set, shift uint) int

//go:noescape
func fillByVectors(s Set) int

// zerosByVectors stops at the first word that is not 0.
//
//go:noescape
func zerosByVectors(s Set) int

//go:noescape
func countByVectors(s Set) (done, count int)
