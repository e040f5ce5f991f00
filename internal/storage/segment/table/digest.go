package table

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Digest reads every batch and line of a table, and returns the sum of their hashes. That depends on
// neither the order of the rows nor the choice of columns, so the digests of a merge's inputs add up to that of its result.
func Digest(t Table, pause query.Pause) (sum uint64, err error) {
	err = digest(t, pause, func(d *digester) { sum = d.sumOfLines() + d.sumOfBatches() })
	return sum, err
}

// HashLine returns a hash of a line's message and fields. Their order does not count.
func HashLine(r *line.Record) uint64 {
	sum := hashField(0, r.Message)
	for _, f := range r.Fields {
		sum += hashField(xxh3.HashString(f.Name), f.Value)
	}
	return sum
}

// EachHash visits each line of the batches at some positions, with its HashLine. It spells no line.
func EachHash(t Table, positions []line.Pos, pause query.Pause, visit func(pos line.Pos, index int, time int64, hash uint64)) error {
	return digest(t, pause, func(d *digester) {
		wanted := make([]bool, len(d.positions))
		for _, pos := range positions {
			if number, found := slices.BinarySearch(d.positions, pos); found {
				wanted[number] = true
			}
		}
		origins := intern.Make[Origin](d.arena, len(d.lines))[:0]
		places := d.AllOrigins(d.room, func(some []Origin) { origins = append(origins, some...) })
		for row, hash := range d.lines {
			d.meter.Spend(4)
			if o := origins[places[row]]; wanted[o.Batch] {
				visit(d.positions[o.Batch], int(o.Index), o.Time, hash)
			}
		}
	})
}

// digest calls use once the lines have been hashed.
func digest(t Table, pause query.Pause, use func(*digester)) error {
	return Use(t, pause, func(c Cursor, _ *rowset.Arena) {
		d := digester{Cursor: c, info: t.Info(), meter: query.Meter{Pause: pause}}
		d.arena = &intern.Arena{Meter: &d.meter}
		defer d.arena.Close()
		lines := int(d.info.Lines)
		d.room, d.lines, d.hashes = intern.Make[uint32](d.arena, lines), intern.Make[uint64](d.arena, lines), intern.Make[uint64](d.arena, lines+1)
		d.positions = PositionsOf(c, d.info)
		d.lines = d.appendHashes(d.lines[:0], Message)
		d.addFields()
		use(&d)
	})
}

type digester struct {
	Cursor
	info  *Info
	meter query.Meter
	arena *intern.Arena
	// positions is by the batch's number.
	positions []line.Pos
	// lines has, by row, the sum of the hashes of the line's message and fields.
	lines []uint64
	// These are memory for reuse.
	room   []uint32
	hashes []uint64
}

func hashNumbers(numbers ...uint64) uint64 {
	var room [64]byte
	bytes := room[:0]
	for _, n := range numbers {
		bytes = binary.LittleEndian.AppendUint64(bytes, n)
	}
	return xxh3.Hash(bytes)
}

// scramble is a one-to-one hash of a number, in which each bit depends on all of the number's.
func scramble(x uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * odd
	x = (x ^ x>>29) * odd
	return x ^ x>>32
}

func hashField(nameHash uint64, value string) uint64 {
	return scramble(xxh3.HashString(value) + nameHash)
}

// addFields adds up the fields of each stream first, so that they take one pass over the rows between them.
func (d *digester) addFields() {
	var streams []uint64
	for column := Rare; column < len(d.Columns()); column++ {
		d.hashes = d.appendHashes(append(d.hashes[:0], 0), column)
		codes := d.CodesByStream(column)
		if codes == nil {
			d.addPicked(d.lines, d.hashes, d.AllCodes(column, d.room))
			continue
		}
		if streams == nil {
			streams = make([]uint64, len(codes))
		}
		d.addPicked(streams, d.hashes, codes)
	}
	if streams != nil {
		d.addPicked(d.lines, streams, d.AllStreams(d.room))
	}
}

// addPicked adds hashes[codes[i]] to each sums[i].
func (d *digester) addPicked(sums, hashes []uint64, codes []uint32) {
	for some := range slices.Chunk(sums, rowsAtOnce) {
		d.meter.Spend(len(some))
		for i, code := range codes[:len(some)] {
			some[i] += hashes[code]
		}
		codes = codes[len(some):]
	}
}

const rowsAtOnce = 4096

// appendHashes appends the hash of each entry of a column.
func (d *digester) appendHashes(hashes []uint64, column int) []uint64 {
	var nameHash uint64
	if column >= FirstField {
		nameHash = xxh3.HashString(d.Columns()[column].Name)
	}
	d.Entries(column, func(values []string) {
		for _, value := range values {
			d.meter.Spend(4 + len(value)/16)
			if column != Rare {
				hashes = append(hashes, hashField(nameHash, value))
				continue
			}
			var sum uint64
			for f := range RareFields(value).All {
				sum += hashField(xxh3.HashString(f.Name), f.Value)
			}
			hashes = append(hashes, sum)
		}
	})
	return hashes
}

func (d *digester) sumOfLines() (sum uint64) {
	hashes := d.hashes[:0]
	places := d.AllOrigins(d.room, func(origins []Origin) {
		for _, o := range origins {
			hashes = append(hashes, scramble(scramble(scramble(uint64(d.positions[o.Batch]))+uint64(o.Index))+uint64(o.Time)))
		}
	})
	d.addPicked(d.lines, hashes, places)
	for some := range slices.Chunk(d.lines, rowsAtOnce) {
		d.meter.Spend(len(some))
		for _, parts := range some {
			sum += scramble(parts)
		}
	}
	return sum
}

func (d *digester) sumOfBatches() (sum uint64) {
	for number := range d.info.Batches() {
		b := d.Batch(uint32(number))
		home := uint64(b.Home) << 1
		if b.Diverted {
			home |= 1
		}
		sum += hashNumbers(uint64(d.positions[number]), xxh3.Hash(b.ID[:]), uint64(b.MinTime), uint64(b.MaxTime), uint64(b.Lines), uint64(b.Arrival), home, uint64(b.Dataset)<<32|uint64(b.Tag))
		d.meter.Spend(16)
	}
	return sum
}
