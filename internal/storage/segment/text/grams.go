package text

import "encoding/binary"

// This file is the BloomIndex that tells which chunks of the vocabulary may have a piece of a word.
//
// A gram is four consecutive bytes of a key, with a space after the key. Each gram
// sets its zone's bit in the row of its hash. About a third of the bits are set. So
// a piece of six letters reads three short rows, and then one zone in 25.

const (
	gramBytes = 4
	// shortenedRow marks the zones with a shortened key, whose word may have any gram. No hash gives this row.
	shortenedRow = 0
	// A zone takes no more chunks once it has set so many bits.
	gramZoneBits = 1250
)

// rowOf returns the row of a gram, which is read as a little-endian number.
func rowOf(gram uint32) uint32 { return max(gram*0x9e3779b1>>20, shortenedRow+1) }

// addGrams takes a key of the latest chunk. The grams within the bytes that it shares with the key before are set already.
func addGrams(w *bloomWriter, key string, shared int) {
	if key < hexMark {
		return
	}
	if isShortenedKey(key) {
		w.set(shortenedRow)
	}
	var gram uint32
	first := max(0, shared-gramBytes+1)
	for i := first; i < len(key); i++ {
		gram = gram>>8 | uint32(key[i])<<24
		if i >= first+gramBytes-1 {
			w.set(rowOf(gram))
		}
	}
	w.set(rowOf(gram>>8 | ' '<<24))
}

// chunksWith returns the runs of chunks, from first on, in which a key and the space after it may have the needle.
func (c *Cursor) chunksWith(needle string, first int) (runs []run) {
	// More rows would leave hardly fewer zones.
	const maxGrams = 8
	grams := &c.store.Vocabulary.Grams
	if !grams.exists() || len(needle) < gramBytes {
		return []run{{uint32(first), uint32(c.starts.Len())}}
	}
	var rows []uint32
	for at := 0; at+gramBytes <= len(needle) && at < maxGrams; at++ {
		rows = append(rows, rowOf(binary.LittleEndian.Uint32([]byte(needle[at:at+gramBytes]))))
	}
	zones := grams.zonesIn(c.file, rows...)
	for i, shortened := range grams.zonesIn(c.file, shortenedRow) {
		zones[i] |= shortened
	}
	for _, r := range grams.thingsOf(c.file, zones) {
		r.from = max(r.from, uint32(first))
		if r.from < r.to {
			runs = append(runs, r)
		}
	}
	return runs
}
