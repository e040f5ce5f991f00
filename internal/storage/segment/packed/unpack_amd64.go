//go:build !purego

package packed

import "golang.org/x/sys/cpu"

// unpackNarrow unpacks a lane of 1 to 16 bits with vector instructions, and reports whether it could.
func unpackNarrow(l Lane, base uint64, out *Values) bool {
	if !cpu.X86.HasAVX2 || l.Width() == 0 || l.Width() > 16 {
		return false
	}
	unpackByVectors(&l[0], l.Width(), base, out)
	return true
}

//go:noescape
func unpackByVectors(lane *byte, width int, base uint64, out *Values)
