package lex

import "encoding/binary"

const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// classifyByWords fills in the chunks of the text, and folds the text. It is classify in plain Go, eight bytes at a time.
func classifyByWords(chunks []chunk, text []byte) {
	for i := range chunks {
		var c chunk
		for at := 0; at < chunkBytes; at += 8 {
			eight := text[i*chunkBytes+at:]
			w := binary.LittleEndian.Uint64(eight)
			upperHex, upperOther := between(w, 'A', 'F'), between(w, 'G', 'Z')
			c.digit |= gather(between(w, '0', '9')) << at
			c.lowerHex |= gather(between(w, 'a', 'f')) << at
			c.upperHex |= gather(upperHex) << at
			c.otherLetter |= gather(between(w, 'g', 'z')|upperOther) << at
			c.odd |= gather(oddIn(w)) << at
			binary.LittleEndian.PutUint64(eight, w|(upperHex|upperOther)>>2)
		}
		chunks[i] = c
	}
}

// oddIn sets the high bit of each odd byte of w.
func oddIn(w uint64) uint64 {
	return w&highBits | between(w, 0x1b, 0x1b) | between(w, '%', '%') | between(w, '#', '#') | between(w, '\\', '\\')
}

// between sets the high bit of each byte of w with low <= byte <= high, which are both ASCII.
func between(w, low, high uint64) uint64 {
	ascii := w &^ highBits
	return (ascii + (0x80-low)*lowBits) &^ (ascii + (0x7f-high)*lowBits) &^ w & highBits
}

// gather moves the high bit of each byte to one bit of the lowest byte.
func gather(w uint64) uint64 { return w >> 7 * 0x0102040810204080 >> 56 }

// EightHexDigits packs the hexadecimal digits in the bytes of w, in their order. One that is no digit spoils only its own four bits.
func EightHexDigits(w uint64) uint64 {
	w = (w&(15*lowBits) + 9*(w>>6&lowBits)) & (15 * lowBits)
	w = (w | w>>4) & 0x00ff00ff00ff00ff
	w = (w | w>>8) & 0x0000ffff0000ffff
	return (w | w>>16) & 0xffffffff
}
