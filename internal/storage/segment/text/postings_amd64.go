//go:build !purego

package text

import "golang.org/x/sys/cpu"

// hasVectors says that addRunsByVectors may be called.
var hasVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// addRunsByVectors is addShortRuns, sixteen runs at a time. The set's numbers and end must be below 1<<30.
//
//go:noescape
func addRunsByVectors(set []uint64, list []byte, at, end int) (nextAt, nextEnd int)
