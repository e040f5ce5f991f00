// Package deletion says which lines an operator has deleted.
//
// A delete's Record says so in two ways. It lists the IDs of the lines that the delete's search found. That covers
// every copy of them, even one that a retry brings later. And it keeps the query, encrypted, as a Rule. That covers the
// lines that had arrived but that no search could see: lost, expired, unconfirmed, or only in a backup.
//
// A delete that forgets its query has only the list. Replicas drop expired batches at different times, so no search can list
// the matches among those. Such a delete therefore also removes every batch that arrived before the retention horizon of its time.
package deletion

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// The limits of one record. They keep it under 6 MB, which every node is sent and holds in memory.
const (
	MaxLines   = 1_000_000
	MaxBatches = 100_000
)

// A record is a header, and then each batch in the order of their IDs. Version 2 has a rule between the two:
//
//	| "SLDL" | version (1) | rule | batch ID (24) | time (8) | lines (uvarint) | index (2) | index (2) | ... | batch ID ...
//
//	rule: | before (8) | from (8) | to (8) | length (uvarint) | encrypted query |
//
// docs/formats/deletion.md has the rest.
const magic = "SLDL"

// ErrDamaged reports bytes that are not a record of this release.
var ErrDamaged = errors.New("the record of a delete is damaged, or needs a later release")

// ID names a record. It is a hash of the record's bytes, and so is their checksum too.
type ID [16]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText gives the form of String.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *ID) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(id) {
		return errors.New("not the ID of a delete")
	}
	*id = ID(decoded)
	return nil
}

// Record is the lines of one delete. It is immutable.
type Record struct {
	id    ID
	data  []byte
	lines int
	// offsets has the place of each batch in data.
	offsets []uint32
	// times has the time of one deleted line of each batch, in ascending order.
	times     []int64
	scope     Scope
	encrypted []byte
	rule      *Rule
	// horizon is the map's to say, and is no part of data, which a backup may take to another cluster.
	horizon int64
}

// WithHorizon returns the record of a delete that also removes the batches that arrived before horizon.
// The zero Record serves for a delete that listed no line.
func (r Record) WithHorizon(horizon int64) *Record {
	r.horizon = horizon
	return &r
}

const idBytes, timeBytes, indexBytes = len(line.BatchID{}), 8, 2

// Encode returns the bytes of the record that has these lines, and no query. It sorts keys, which may repeat.
func Encode(keys []line.Key) []byte { return appendLines([]byte(magic+"\x01"), keys) }

func appendLines(data []byte, keys []line.Key) []byte {
	slices.SortFunc(keys, func(a, b line.Key) int { return a.ID.Compare(b.ID) })
	keys = slices.CompactFunc(keys, func(a, b line.Key) bool { return a.ID == b.ID })
	for len(keys) > 0 {
		batch, lines := keys[0].ID.Batch, 1
		for lines < len(keys) && keys[lines].ID.Batch == batch {
			lines++
		}
		data = binary.LittleEndian.AppendUint64(append(data, batch[:]...), uint64(keys[0].Time))
		data = binary.AppendUvarint(data, uint64(lines))
		for _, key := range keys[:lines] {
			data = binary.LittleEndian.AppendUint16(data, uint16(key.ID.Index))
		}
		keys = keys[lines:]
	}
	return data
}

// Decode checks a record, and keeps data.
func Decode(data []byte) (*Record, error) {
	sum := sha256.Sum256(data)
	r := &Record{id: ID(sum[:]), data: data}
	rest, ok := bytes.CutPrefix(data, []byte(magic+"\x02"))
	if ok {
		rest, ok = r.decodeRule(rest)
	} else {
		rest, ok = bytes.CutPrefix(data, []byte(magic+"\x01"))
		ok = ok && len(rest) > 0
	}
	if !ok || len(data) > math.MaxInt32 {
		return nil, ErrDamaged
	}
	var previous []byte
	for len(rest) > 0 {
		if len(rest) < idBytes+timeBytes || bytes.Compare(previous, rest[:idBytes]) >= 0 {
			return nil, ErrDamaged
		}
		r.offsets = append(r.offsets, uint32(len(data)-len(rest)))
		r.times = append(r.times, int64(binary.LittleEndian.Uint64(rest[idBytes:])))
		previous, rest = rest[:idBytes], rest[idBytes+timeBytes:]
		lines, size := binary.Uvarint(rest)
		if size <= 0 || lines == 0 || lines > uint64((len(rest)-size)/indexBytes) {
			return nil, ErrDamaged
		}
		r.lines += int(lines)
		rest = rest[size+int(lines)*indexBytes:]
	}
	slices.Sort(r.times)
	return r, nil
}

// ID returns the record's name.
func (r *Record) ID() ID { return r.id }

// Bytes returns the record as it is stored and sent. The caller must not change it.
func (r *Record) Bytes() []byte { return r.data }

// Lines returns how many lines the record has.
func (r *Record) Lines() int { return r.lines }

// TimesFrom returns those of the record's times that are not before first. It has that of one deleted line of each batch.
func (r *Record) TimesFrom(first int64) []int64 {
	at, _ := slices.BinarySearch(r.times, first)
	return r.times[at:]
}

// touches reports whether one of the record's times has first <= time <= last.
func (r *Record) touches(first, last int64) bool {
	at, _ := slices.BinarySearch(r.times, first)
	return at < len(r.times) && r.times[at] <= last
}

// appendIndexes appends the index of each line that the record has in a batch.
func (r *Record) appendIndexes(dst []uint32, batch line.BatchID) []uint32 {
	at, found := slices.BinarySearchFunc(r.offsets, batch, func(offset uint32, batch line.BatchID) int {
		return bytes.Compare(r.data[offset:][:idBytes], batch[:])
	})
	if !found {
		return dst
	}
	rest := r.data[r.offsets[at]:][idBytes+timeBytes:]
	lines, size := binary.Uvarint(rest)
	for i := range int(lines) {
		dst = append(dst, uint32(binary.LittleEndian.Uint16(rest[size+i*indexBytes:])))
	}
	return dst
}
