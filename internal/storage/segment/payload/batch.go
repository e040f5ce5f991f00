package payload

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// Batch is the records of one batch, with each name, and each pair of a name and a value, listed once.
// The gateway finds those repeats, so that three replicas need not.
type Batch struct {
	Times    []int64
	Messages intern.List
	// Names and Pairs are in the order of their first use.
	Names []string
	Pairs []Pair
	// Fields has the number of each field's pair, record after record. FieldEnds says where each record's end.
	Fields, FieldEnds []uint32
}

// Pair is a field, with its name as a number in Batch.Names.
type Pair struct {
	Name  uint32
	Value string
}

// Len returns the number of records.
func (b *Batch) Len() int { return len(b.Times) }

// reset empties the batch, and lets go of the strings that it points to.
func (b *Batch) reset() {
	clear(b.Names)
	clear(b.Pairs)
	*b = Batch{b.Times[:0], intern.List{Text: b.Messages.Text[:0], Ends: b.Messages.Ends[:0]}, b.Names[:0], b.Pairs[:0], b.Fields[:0], b.FieldEnds[:0]}
}

// Records returns the records, which share the batch's text.
func (b *Batch) Records() []line.Record {
	records, fields := make([]line.Record, b.Len()), make([]line.Field, len(b.Fields))
	for i, number := range b.Fields {
		fields[i] = line.Field{Name: b.Names[b.Pairs[number].Name], Value: b.Pairs[number].Value}
	}
	var start uint32
	for i, end := range b.FieldEnds {
		records[i] = line.Record{Time: b.Times[i], Message: b.Messages.At(i), Fields: fields[start:end:end]}
		start = end
	}
	return records
}

// Lister turns records into a Batch, in memory that it reuses. The zero value is ready to use.
type Lister struct {
	batch   Batch
	numbers map[string]uint32
	// next has, for each name, the two that followed it last. Records mostly list theirs in one order, so that spares most map lookups.
	next [][2]uint32
	// latest has the number of each name's latest pair.
	latest []uint32
	// slots is a hash table of 1 more than the pairs' numbers.
	slots []uint32
}

// List returns the records as a Batch, which points into them and is valid until the next call or Reset.
func (l *Lister) List(records []line.Record) *Batch {
	l.Reset()
	b, fields := &l.batch, 0
	for i := range records {
		fields += len(records[i].Fields)
	}
	size := 1 << bits.Len(uint(fields+fields/2))
	l.slots = slices.Grow(l.slots[:0], size)[:size]
	clear(l.slots)
	b.Fields = slices.Grow(b.Fields, fields)[:fields]
	var name, listed uint32
	for i := range records {
		r := &records[i]
		b.Times = append(b.Times, r.Time)
		b.Messages.Append(r.Message)
		for _, f := range r.Fields {
			name = l.nameAfter(name, f.Name)
			b.Fields[listed] = l.pairOf(name, f.Value)
			listed++
		}
		b.FieldEnds = append(b.FieldEnds, listed)
	}
	return b
}

// Reset lets go of the records.
func (l *Lister) Reset() {
	l.batch.reset()
	clear(l.numbers)
	l.next, l.latest = l.next[:0], l.latest[:0]
}

const noPair = ^uint32(0)

// nameAfter returns the number of a name, given that of the field before, which is 0 for the batch's first.
func (l *Lister) nameAfter(before uint32, name string) uint32 {
	b := &l.batch
	if len(b.Names) > 0 {
		for _, number := range &l.next[before] {
			if b.Names[number] == name {
				return number
			}
		}
	}
	number, known := l.numbers[name]
	if !known {
		if l.numbers == nil {
			l.numbers = map[string]uint32{}
		}
		number = uint32(len(b.Names))
		l.numbers[name], b.Names = number, append(b.Names, name)
		l.next, l.latest = append(l.next, [2]uint32{}), append(l.latest, noPair)
	}
	l.next[before] = [2]uint32{number, l.next[before][0]}
	return number
}

var seed = maphash.MakeSeed()

func (l *Lister) pairOf(name uint32, value string) uint32 {
	b, latest := &l.batch, &l.latest[name]
	if *latest != noPair && b.Pairs[*latest].Value == value {
		return *latest
	}
	pair, mask := Pair{name, value}, uint32(len(l.slots)-1)
	at := (uint32(maphash.String(seed, value)) + name*0x9e3779b1) & mask
	for l.slots[at] != 0 && b.Pairs[l.slots[at]-1] != pair {
		at = (at + 1) & mask
	}
	if l.slots[at] == 0 {
		b.Pairs = append(b.Pairs, pair)
		l.slots[at] = uint32(len(b.Pairs))
	}
	*latest = l.slots[at] - 1
	return *latest
}
