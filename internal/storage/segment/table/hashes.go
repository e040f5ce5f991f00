package table

import "github.com/zeebo/xxh3"

// Hashes is a Cursor that may have the hashes of a column's entries at hand.
type Hashes interface {
	// Hashes returns them, or nil. The caller must not change them.
	Hashes(column int) []uint64
}

// HashValue returns a value's hash.
func HashValue(value string) uint32 { return uint32(xxh3.HashString(value)) }

// HashEntries returns the hash of each entry of a column, or 0 for one that is not wanted. HashValue is its lower half.
func HashEntries(c Cursor, column int, wanted func(entry int) bool) []uint64 {
	const atOnce = 32
	hashes, codes := make([]uint64, c.Columns()[column].Entries), make([]uint32, 0, FewAtOnce(c, atOnce))
	var values [atOnce]string
	var text []byte
	for entry := range hashes {
		if wanted(entry) {
			codes = append(codes, uint32(entry+1))
		}
		if len(codes) < cap(codes) && entry < len(hashes)-1 {
			continue
		}
		text = text[:0]
		c.Values(column, codes, values[:len(codes)], &text)
		for i, code := range codes {
			hashes[code-1] = xxh3.HashString(values[i])
		}
		codes = codes[:0]
	}
	return hashes
}
