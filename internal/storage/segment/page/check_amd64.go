//go:build !purego

package page

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42

// closeUp is closeUpPlainly, in one pass if the processor allows.
func closeUp(pages []byte, first int64) (right int) {
	if !hasVectors || len(pages) < Size {
		return closeUpPlainly(pages, first)
	}
	return closeUpByVectors(&pages[0], len(pages)/Size, first)
}

// closeUpByVectors takes at least one page.
//
//go:noescape
func closeUpByVectors(pages *byte, count int, first int64) (right int)
