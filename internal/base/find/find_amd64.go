//go:build !purego

package find

import "golang.org/x/sys/cpu"

// vectorBytes is how many offsets are tested at a time.
const vectorBytes = 32

// Next returns the first offset at which the probe fits and its needle has room, or -1.
func (p *Probe) Next(text []byte) int {
	offsets := len(text) - p.lastAt
	if offsets < vectorBytes || !cpu.X86.HasAVX2 {
		return p.nextByWords(text)
	}
	return nextByVectors(&text[0], offsets, p)
}

// BareASCII returns how many bytes come before the first ESC or byte above 127.
func BareASCII(text []byte) int {
	if len(text) < vectorBytes || !cpu.X86.HasAVX2 {
		return bareByWords(text)
	}
	return bareByVectors(&text[0], len(text))
}

// InsideString returns how many of the first bytes are surely ordinary characters of a JSON string, or escaped quotes.
// JSON that is quoted in JSON has little else. It may stop short near the end of the text.
func InsideString(text []byte) int {
	if len(text) <= vectorBytes || !cpu.X86.HasAVX2 {
		return insideStringByWords(text)
	}
	return insideStringByVectors(&text[0], len(text))
}

// insideStringByVectors is InsideString for more than vectorBytes.
//
//go:noescape
func insideStringByVectors(text *byte, size int) int

// nextByVectors returns the first of so many offsets at which the probe fits, or -1.
// There must be at least vectorBytes of them.
//
//go:noescape
func nextByVectors(text *byte, offsets int, p *Probe) int

// bareByVectors is BareASCII for at least vectorBytes.
//
//go:noescape
func bareByVectors(text *byte, size int) int

var hasWideVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// skipByVectors is Classes.Skip, if hasWideVectors.
//
//go:noescape
func skipByVectors(text *byte, size int, c *Classes) int

// indexByVectors is Index, if hasWideVectors, for a needle of up to QuickNeedleBytes that the text has room for.
//
//go:noescape
func indexByVectors(text *byte, size int, needle string) int

// prefetchBytes is how far a search loads ahead. The processor's own guesses stop at the end of each page of memory.
const prefetchBytes = 2048 //nolint:unused // The assembly uses it.
