package find

import (
	"math/bits"
	"unicode/utf8"
)

// ClassCount is how many bytes of a match Classes describe.
const ClassCount = 8

// Classes says how a match may start: bit i of an ASCII byte's entry is set if a match may have that byte at offset i.
type Classes [utf8.RuneSelf]uint8

// Skip returns the first offset at which a match may start. From the first
// byte beyond ASCII on, and past the end of the text, anything is taken to fit.
func (c *Classes) Skip(text []byte) int {
	if hasWideVectors && len(text) > 0 {
		return skipByVectors(&text[0], len(text), c)
	}
	return c.skipByBytes(text)
}

func (c *Classes) skipByBytes(text []byte) int {
	// Bit i says that a match may have started i+1 bytes before at.
	var started uint8
	at := 0
	for ; at < len(text) && text[at] < utf8.RuneSelf && started < 1<<(ClassCount-1); at++ {
		started = (started<<1 | 1) & c[text[at]]
	}
	return at - bits.Len8(started)
}
