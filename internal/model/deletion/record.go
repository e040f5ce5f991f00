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

// The limits of one record. They keep it under 7 MB, which every node is sent. A larger delete takes several.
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
// Version 3 has a Note after the rule, and version 4 is a volume of other records. docs/formats/deletion.md has the rest.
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
	id ID
	// data is nil in a volume that is Shelved, and size is its length all the same.
	data        []byte
	size, lines int
	note        *Note
	// volume is nil unless the record is one, of count deletes. applied says that it has nothing more to erase where the record is used.
	volume  *volume
	count   int
	applied bool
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

// StandIn returns the record that takes the place of a lost one, of so many deletes. It deletes nothing.
func StandIn(count int) *Record { return &Record{count: count} }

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
func Decode(data []byte) (*Record, error) { return decode(data, 0) }

func decode(data []byte, depth int) (*Record, error) {
	sum := sha256.Sum256(data)
	r := &Record{id: ID(sum[:]), data: data, size: len(data)}
	rest, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok || len(rest) < 2 || len(data) > math.MaxInt32 {
		return nil, ErrDamaged
	}
	version, rest := rest[0], rest[1:]
	switch version {
	case 1:
	case 2, 3:
		rest, ok = r.decodeRule(rest)
		if ok && version == 3 {
			rest, ok = r.decodeNote(rest)
		}
	case 4:
		if err := r.summarize(depth); err != nil {
			return nil, err
		}
		return r, nil
	default:
		ok = false
	}
	if !ok {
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

// Bytes returns the record as it is stored and sent, unless it is Shelved. The caller must not change it.
func (r *Record) Bytes() []byte { return r.data }

// Size returns the length of the record's bytes.
func (r *Record) Size() int { return r.size }

// Lines returns how many lines the record has.
func (r *Record) Lines() int { return r.lines }

// TimesFrom returns those of the record's times that are not before first. It has that of one deleted line of each batch.
func (r *Record) TimesFrom(first int64) []int64 {
	r.mustBeSingle()
	at, _ := slices.BinarySearch(r.times, first)
	return r.times[at:]
}

// ListsFrom reports whether the record may have a time that is not before first.
func (r *Record) ListsFrom(first int64) bool { return r.Touches(first, math.MaxInt64) }

// mustBeSingle guards what would pass over the lines of a volume, which Set.Open has to replace first.
func (r *Record) mustBeSingle() {
	if r.volume != nil {
		panic("deletion: a volume has not been opened")
	}
}

// Touches reports whether one of the record's times has first <= time <= last. For a volume it may be true in vain.
func (r *Record) Touches(first, last int64) bool {
	if v := r.volume; v != nil && v.first <= last && first <= v.last {
		return true
	}
	at, _ := slices.BinarySearch(r.times, first)
	return at < len(r.times) && r.times[at] <= last
}

// find returns the place of a batch in offsets.
func (r *Record) find(batch line.BatchID) (at int, found bool) {
	return slices.BinarySearchFunc(r.offsets, batch, func(offset uint32, batch line.BatchID) int {
		return bytes.Compare(r.data[offset:][:idBytes], batch[:])
	})
}

func appendSized(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

// cutSized is the inverse of appendSized.
func cutSized(data []byte) (sized, rest []byte, ok bool) {
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size) {
		return nil, nil, false
	}
	return data[size:][:length], data[size+int(length):], true
}

// appendIndexes appends the index of each line that the record has in a batch.
func (r *Record) appendIndexes(dst []uint32, batch line.BatchID) []uint32 {
	r.mustBeSingle()
	at, found := r.find(batch)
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
