//go:build !purego

package msg

import "golang.org/x/sys/cpu"

// maxVectorWidth is the widest count that lies within four bytes, wherever it begins.
const maxVectorWidth = 25

// unpacking says how to take a group of one width apart. Each half of a vector has four counts, and is loaded from the byte in which they begin.
type unpacking struct {
	bytes         [32]byte
	shifts, masks [PackedGroup]uint32
	_             [32]byte
}

var unpackings = func() (all [maxVectorWidth + 1]unpacking) {
	for width := range all {
		for i := range PackedGroup {
			bit := i*width - i/4*(width/2*8)
			for b := range 4 {
				all[width].bytes[4*i+b] = byte(bit/8 + b)
			}
			all[width].shifts[i], all[width].masks[i] = uint32(bit%8), 1<<width-1
		}
	}
	return all
}()

// addByVectors adds the first groups, and returns what is left of the counts and the sums.
func (p PackedCounts) addByVectors(sums []uint64) (PackedCounts, []uint64) {
	if !cpu.X86.HasAVX2 {
		return p, sums
	}
	bytes, places := addGroups(p, sums, &unpackings)
	return p[bytes:], sums[places:]
}

// addGroups stops at a group that is too wide, that lies beyond the sums, or that begins within 32 bytes of the end.
//
//go:noescape
func addGroups(p []byte, sums []uint64, how *[maxVectorWidth + 1]unpacking) (bytes, places int)
