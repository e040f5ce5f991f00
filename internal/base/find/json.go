package find

import (
	"encoding/binary"
	"math/bits"
)

// insideStringByWords is InsideString, eight bytes at a time.
func insideStringByWords(text []byte) (at int) {
	const sevenBits = highBits - lowBits
	zeros := func(x uint64) uint64 { return ^(x&sevenBits + sevenBits | x) & highBits }
	for skipped := 1; skipped > 0 && at+8 <= len(text); at += skipped {
		w := binary.LittleEndian.Uint64(text[at:])
		quotes, backslashes, controls := zeros(w^'"'*lowBits), zeros(w^'\\'*lowBits), zeros(w&(0xe0*lowBits))
		skipped = bits.TrailingZeros64(quotes&^(backslashes<<8)|backslashes&^(quotes>>8)|controls) / 8
	}
	return at
}
