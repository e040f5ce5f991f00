package text

import (
	"encoding/binary"
	"unsafe"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// wordKey is how the writer holds a word, a marked key, or a word in a setting: up to maxKeyText bytes, and then keyFlags.
// A setting's text is the gap before, the word, the gap after and perhaps a digit. A longer text is replaced by its number.
type wordKey [4]uint64

const (
	maxKeyText    = 28
	keyFlagsShift = 32
)

// keyFlags start with the size of a setting's gap before, and end with the size of the text.
type keyFlags uint32

const (
	keyIsSetting keyFlags = 1 << (3 + iota)
	keyFolded
	keyAfterEscape
	keyHasDigit
	keyIsLong

	keyAfterShift, keyEndingShift, keyTailShift, keySizeShift = 8, 12, 16, 24
)

const factor0, factor1, factor2, factor3 = 0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f, 0xa0761d6478bd642f, 0xe7037ed1a0b428db

// load sets the key to some of a text that has lex.Padding.
func (k *wordKey) load(text []byte, from, size uint32) {
	window, mask := (*[lex.Padding]byte)(text[from:from+lex.Padding]), &keyMasks[size%32]
	k[0] = binary.LittleEndian.Uint64(window[:]) & mask[0]
	k[1] = binary.LittleEndian.Uint64(window[8:]) & mask[1]
	k[2] = binary.LittleEndian.Uint64(window[16:]) & mask[2]
	k[3] = binary.LittleEndian.Uint64(window[24:])&mask[3] | uint64(size)<<(keyFlagsShift+keySizeShift)
}

// keyMasks[n] has the first n bytes.
var keyMasks = func() (masks [32]wordKey) {
	for size := range masks {
		for i := range masks[size] {
			masks[size][i] = 1<<(8*max(0, size-8*i)) - 1
		}
	}
	return masks
}()

func keyOfWord(word []byte) (k wordKey) {
	var padded [lex.Padding]byte
	k.load(padded[:], 0, uint32(copy(padded[:], word)))
	return k
}

func (k *wordKey) flags() keyFlags { return keyFlags(k[3] >> keyFlagsShift) }

func (k *wordKey) equals(other *wordKey) bool {
	return (k[0]^other[0])|(k[1]^other[1])|(k[2]^other[2])|(k[3]^other[3]) == 0
}

// setKey sets a key to that of a setting. Its text has lex.Padding.
func (x *wordIndex) setKey(k *wordKey, text []byte, flags keyFlags) {
	if len(text) <= maxKeyText {
		k.load(text, 0, uint32(len(text)))
		k[3] |= uint64(flags) << keyFlagsShift
		return
	}
	number, _ := x.long.Add(intern.String(text))
	*k = wordKey{uint64(number), 0, 0, longFlags(flags)}
}

func longFlags(flags keyFlags) uint64 { return uint64(sized(flags|keyIsLong, 0)) << keyFlagsShift }

// hasLong reports whether a key is that of a setting whose text is over maxKeyText.
func (x *wordIndex) hasLong(k *wordKey, text []byte, flags keyFlags) bool {
	return k[3] == longFlags(flags) && x.long.At(int(k[0])) == intern.String(text)
}

// textOf returns the text of an entry's key, which may lie in the key.
func (x *wordIndex) textOf(k *wordKey) []byte {
	if k.flags()&keyIsLong != 0 {
		return intern.Bytes(x.long.At(int(k[0])))
	}
	text := unsafe.Slice((*byte)(unsafe.Pointer(k)), maxKeyText)
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		text, _ = binary.Append(nil, binary.LittleEndian, k) // Any array can be written.
	}
	return text[:k.flags()>>keySizeShift]
}

// settingOf sets all of a key's setting but the case of its letters, and returns the word.
func (x *wordIndex) settingOf(k *wordKey, s *setting) (word []byte) {
	text, flags := x.textOf(k), k.flags()
	s.folded, s.afterEscape = flags&keyFolded != 0, flags&keyAfterEscape != 0
	s.ending, s.tail, s.next = ending(flags>>keyEndingShift&3), tail(flags>>keyTailShift), 0
	if flags&keyHasDigit != 0 {
		text, s.next = text[:len(text)-1], text[len(text)-1]
	} else if s.tail == thenLetter {
		s.next = anyLetter
	}
	start, end := int(flags&maxGapBefore), len(text)-int(flags>>keyAfterShift&maxGapAfter)
	s.before, s.after = text[:start], text[end:]
	return text[start:end]
}
