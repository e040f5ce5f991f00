//go:build !purego

package page

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42

// closeUp is closeUpPlainly, in one pass if the processor allows.
func closeUp(pages []byte, first int64) (right int) {
	switch {
	case hasVectors && len(pages) >= Size:
		return closeUpByVectors(&pages[0], len(pages)/Size, first)
	case cpu.X86.HasSSE42:
		for len(pages)/Size-right >= 4 && fourAreRight(&pages[right*Size], first+int64(right)) {
			right += 4
		}
	}
	return closeUpChecked(pages, first, right)
}

// fourAreRight checks four pages side by side, since each step of one CRC waits for the last.
//
//go:noescape
func fourAreRight(pages *byte, first int64) bool

// closeUpByVectors takes at least one page.
//
//go:noescape
func closeUpByVectors(pages *byte, count int, first int64) (right int)
