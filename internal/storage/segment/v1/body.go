package v1

import (
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
)

// column is one number for each line of a group.
type column struct {
	// fixed has the bytes that are the same in every number, and zeros elsewhere.
	fixed uint64
	// varying has bit i set if byte i of the numbers has a plane.
	varying uint8
	// planes has only the lines that the group holds.
	planes []byte
}

func (c *column) planeBytes(lines int) int { return lines * bits.OnesCount8(c.varying) }

// get returns the number of one of the group's lines, which must be among those that are held.
func (c *column) get(index int, held indexes) uint64 {
	number, at := c.fixed, index-held.first
	for left := c.varying; left != 0; left &= left - 1 {
		number |= uint64(c.planes[at]) << (8 * bits.TrailingZeros8(left))
		at += held.count
	}
	return number
}

// set is the inverse of get.
func (c *column) set(index int, held indexes, number uint64) {
	at := index - held.first
	for left := c.varying; left != 0; left &= left - 1 {
		c.planes[at] = byte(number >> (8 * bits.TrailingZeros8(left)))
		at += held.count
	}
}

// timeUnits are the resolutions that senders' clocks have, in nanoseconds.
var timeUnits = [...]int64{1, 1e3, 1e6, 1e9}

// readRows decodes the time and the place of each line.
func (c *contents) readRows(section []byte) error {
	r := newReader(section)
	units := make([]byte, len(c.batches))
	r.plane(units)
	var lines [len(timeUnits)]int
	for i, unit := range units {
		if int(unit) >= len(timeUnits) {
			return codec.Unreadable("unit of time")
		}
		lines[unit] += c.batches[i].lines
	}
	groups := r.numbers(c.lines)
	var gaps [len(timeUnits)][]uint64
	for unit := range gaps {
		gaps[unit] = r.numbers(lines[unit])
	}
	if err := r.Close("block rows"); err != nil {
		return err
	}

	c.times, c.places = make([]int64, 0, c.lines), make([]place, 0, c.lines)
	time := c.minTime
	for i, unit := range units {
		ticks, count := time/timeUnits[unit], c.batches[i].lines
		for _, gap := range gaps[unit][:count] {
			ticks += codec.Unzigzag(gap)
			time = ticks * timeUnits[unit]
			if time < c.minTime || time > c.maxTime {
				return codec.Unreadable("a line's time")
			}
			c.times = append(c.times, time)
		}
		gaps[unit] = gaps[unit][count:]
	}
	filled := make([]int, len(c.groups))
	for _, group := range groups {
		if group >= uint64(len(filled)) || filled[group] == c.groups[group].lines {
			return codec.Unreadable("a line's group")
		}
		c.places = append(c.places, place{uint16(group), uint16(filled[group])})
		filled[group]++
	}
	return nil
}

// readPage decodes the planes of some fields. A plain page has every plane of every field.
// A shared one has the cells, as readShared takes them, and then the planes of the choices.
func readPage(section []byte, fields []*field) error {
	const sharedPage = 1
	for _, f := range fields {
		for i := range f.columns {
			f.columns[i].planes = make([]byte, f.columns[i].planeBytes(f.group.held.count))
		}
	}
	r := newReader(section)
	shared := r.Int(sharedPage) == sharedPage
	if shared {
		readShared(r, fields)
	}
	for _, f := range fields {
		columns := f.columns
		if shared {
			columns = columns[:1]
		}
		for _, c := range columns {
			held := f.group.held
			for plane := range c.planeBytes(1) {
				r.partOfPlane(c.planes[plane*held.count:][:held.count], held.first, f.group.lines)
			}
		}
	}
	return r.Close("block page")
}

// readShared takes each distinct list of cells once, and then which of them each line has.
func readShared(r *reader, fields []*field) {
	lines := 0
	for _, f := range fields {
		lines += f.group.lines
	}
	unlike := func(f *field) bool { return len(f.columns) != len(fields[0].columns) }
	if len(fields) == 0 || lines > maxLines || slices.ContainsFunc(fields, unlike) {
		r.Fail()
		return
	}
	distinct, cells := r.Int(lines), make([][]uint64, len(fields[0].columns)-1)
	for slot := range cells {
		cells[slot] = r.numbers(distinct)
	}
	// A reference counts from 1, and is 0 for a list's first use.
	references, used := r.numbers(lines), uint64(0)
	for _, f := range fields {
		for index, reference := range references[:f.group.lines] {
			if reference == 0 {
				used++
				reference = used
			}
			if reference > uint64(distinct) {
				r.Fail()
				return
			}
			if !f.group.held.has(index) {
				continue
			}
			for slot := range cells {
				f.columns[1+slot].set(index, f.group.held, cells[slot][reference-1])
			}
		}
		references = references[f.group.lines:]
	}
}

// readTextPage replaces the stubs among some patterns with the long patterns that they stand for.
func readTextPage(section []byte, patterns []pattern) error {
	r := newReader(section)
	texts := r.cut(r.text())
	if len(texts) != len(patterns) {
		return codec.Unreadable("block text")
	}
	for i, stub := range patterns {
		if !stub.isStub() {
			continue
		}
		long := pattern(texts[i])
		if !long.valid() || long.slots() != stub.slots() {
			return codec.Unreadable("block text")
		}
		patterns[i] = long
	}
	return r.Close("block text")
}
