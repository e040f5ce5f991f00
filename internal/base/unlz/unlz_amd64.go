//go:build !purego

package unlz

import "golang.org/x/sys/cpu"

var hasQuickLoop = cpu.X86.HasAVX2 && cpu.X86.HasBMI1

// quickLoop decodes until it has so much text, a token starts after last, or it meets a token that is rare or unsound.
//
//go:noescape
func quickLoop(b *Block, compressed *byte, last, until int, table *[256]token)
