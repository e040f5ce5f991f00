package text

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// The vocabulary holds keys. Most keys are just a folded word. No word has a
// control character, so those start the other kinds.
const (
	// nameMark starts the key of a field's name.
	nameMark = "\x00"
	// arraysKey lists the strings with a value that may be a JSON array.
	arraysKey = "\x01"
	// typedKey lists the strings with a value that is a number, a duration or an address.
	typedKey = "\x02"
	// labelMark starts the key of a label. By itself it is typedKey.
	labelMark = "\x02"
	// selectorsKey lists the strings with a value for which query.HasSelector is true.
	selectorsKey = "\x03"
	// colouredKey lists the strings with a value that has an ESC.
	colouredKey = "\x03\x1b"
	// symbolMark starts the key of a symbol. markedSymbolsKey lists the strings with one that a mark follows, in place of that.
	symbolMark, markedSymbolsKey = "\x03", "\x03\x80"
	// hashMark stands between the start of a shortened word and its hash.
	hashMark = "\x03"
	// hexMark starts the key of a word that has only digits and the letters a to f.
	// Such words are most of a vocabulary, and a search for other letters can skip them.
	hexMark = "\x04"
	// lastMark is the greatest of these bytes.
	lastMark = 4
)

// A word of over maxKeyBytes is shortened. Its key is its first keptBytes, hashMark
// and three bytes of its hash, with no hexMark. Strings that are found by such a key must be checked,
// and every search for a piece of a word finds them. Next to no word of a base64 blob is so long.
const (
	keptBytes   = 5
	maxKeyBytes = 511
)

func isShortened(word string) bool { return len(word) > maxKeyBytes }

func isHex(word string) bool {
	for i := range len(word) {
		if word[i]-'0' > 9 && word[i]-'a' > 5 {
			return false
		}
	}
	return true
}

func hasDigit(word string) bool {
	for i := range len(word) {
		if word[i]-'0' <= 9 {
			return true
		}
	}
	return false
}

// keyOf returns the two parts of a folded word's key. rest may be the word itself, or may lie in room.
func keyOf(word []byte, room *[keptBytes + 4]byte) (mark string, rest []byte) {
	switch {
	case isShortened(intern.String(word)):
		copy(room[:], word[:keptBytes])
		binary.LittleEndian.PutUint32(room[keptBytes:], uint32(xxh3.Hash(word))<<8|uint32(hashMark[0]))
		return "", room[:]
	case isHex(intern.String(word)):
		return hexMark, word
	}
	return "", word
}

func appendNameKey(dst []byte, name string) []byte { return append(append(dst, nameMark...), name...) }

// sortKey returns a key's first eight bytes as a number that sorts as they do.
func sortKey(key string) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64([]byte(key[:8]))
	}
	var first [8]byte
	copy(first[:], key)
	return binary.BigEndian.Uint64(first[:])
}
