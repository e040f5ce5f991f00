package columnar

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// streamField is tried first, since most fields that vary together describe the sender.
const streamField = "host"

// maxStreams keeps IDs, which also vary together, out of the streams.
const maxStreams = 1 << 15

// streams finds the fields that vary together. A stream is one combination of their values.
//
// A field joins if that makes few more streams than there are streams and values
// already. With 100 hosts, their 300 pods join and make 300 streams. A status
// with 5 values would make 1,500, so it keeps a code in each row.
//
// While every field that has joined is by stream in all the inputs too, the lines of an input's stream
// stay together. The work is then done once for each such stream, and not for each line.
type streams struct {
	count int
	// codes has, for each field that has joined, its code in each stream.
	codes [][]uint32
	// ofInputs has the stream of each stream of the first input, then of the second, and so on. It is nil unless such fields, and no others, have joined.
	ofInputs []uint32
	// ofLines has the stream of each line, by input number, if ofInputs is nil. spare is memory for the next ofLines.
	ofLines, spare []uint32
	meter          *query.Meter
}

func (b *builder) newStreams() *streams {
	return &streams{count: 1, ofLines: b.newList(), spare: b.newList(), meter: b.meter}
}

// readOrJoin reads a field, and makes it part of the streams if it varies with them. If it does, its codes are the streams' last, and not its own.
func (b *builder) readOrJoin(plan *fieldPlan, name string, s *streams) (f *field, joined bool) {
	if name == sortField { // Its codes cost nothing by row, as they change only between sections.
		return b.readField(plan, name), false
	}
	if (s.ofInputs != nil || len(s.codes) == 0) && len(plan.promoted[name]) == 0 && b.byStreamInAll(name) {
		f, codes := b.readByStream(plan, name)
		before, after := s.ofInputs, make([]uint32, len(codes))
		if before == nil {
			before = make([]uint32, len(codes))
		}
		if !s.hasRoomFor(f) || !s.add(f, codes, before, after) {
			return b.readField(plan, name), false
		}
		s.ofInputs = after
		return f, true
	}
	f = b.readField(plan, name)
	if !s.hasRoomFor(f) || !s.add(f, f.codes, b.streamsOfLines(s), s.spare) {
		return f, false
	}
	s.ofInputs, s.ofLines, s.spare = nil, s.spare, s.ofLines
	return f, true
}

func (b *builder) byStreamInAll(name string) bool {
	return !slices.ContainsFunc(b.inputs, func(in input) bool {
		column, ok := table.ColumnOf(in, name)
		return !ok || in.CodesByStream(column) == nil
	})
}

// readByStream is readField for a field that is by stream in all the inputs. It returns the codes of their streams, and sets none for the lines.
func (b *builder) readByStream(plan *fieldPlan, name string) (f *field, codes []uint32) {
	f = b.startField(plan, name)
	for i := range b.inputs {
		in := &b.inputs[i]
		column, _ := table.ColumnOf(in, name)
		in.firstStream = len(codes)
		codes = append(codes, packed.Pick(b.readValues(f, in, column), in.CodesByStream(column))...)
	}
	return f, codes
}

// streamsOfLines returns the stream of each line, by input number.
func (b *builder) streamsOfLines(s *streams) []uint32 {
	if s.ofInputs != nil {
		for _, in := range b.inputs {
			own := in.part(s.ofLines)
			packed.PickInto(own, s.ofInputs[in.firstStream:], in.AllStreams(own), b.meter)
		}
	}
	return s.ofLines
}

// limit returns how many streams there may be once a field has joined.
func (s *streams) limit(f *field) int {
	return min((s.count+f.values.Len()+1)*9/8, maxStreams, len(s.ofLines)/8)
}

func (s *streams) hasRoomFor(f *field) bool { return max(f.values.Len(), s.count) <= s.limit(f) }

// add makes a field part of the streams if that keeps them within the limit, and reports whether it did.
// The three lists are all by line, or all by the inputs' streams. It fills in the last.
func (s *streams) add(f *field, codes, before, after []uint32) bool {
	// A stream keeps its number for the first code that it is seen with. Each other code makes a new stream.
	const unseen = ^uint32(0)
	codeOf, parents := slices.Repeat([]uint32{unseen}, s.count), packed.Sequence(s.count)
	type pair struct{ stream, code uint32 }
	split, limit := map[pair]uint32{}, s.limit(f)
	latest := make([]uint32, f.values.Len()+1) // the last new stream of each code, which spares most look-ups
	for from := 0; from < len(codes); from += pieceItems {
		s.meter.Spend(pieceItems)
		some := after[from:min(from+pieceItems, len(codes))]
		copy(some, before[from:])
		for i := 0; ; i++ {
			i += agreeing(codeOf, some[i:], codes[from+i:])
			if i == len(some) {
				break
			}
			stream, code := some[i], codes[from+i]
			if codeOf[stream] == unseen {
				codeOf[stream] = code
				continue
			}
			child, known := latest[code], true
			if child == 0 || parents[child] != stream {
				child, known = split[pair{stream, code}]
			}
			if !known {
				if len(parents) == limit {
					return false
				}
				child = uint32(len(parents))
				split[pair{stream, code}] = child
				codeOf, parents = append(codeOf, code), append(parents, stream)
			}
			some[i], latest[code] = child, child
		}
	}
	for i := range s.codes {
		s.codes[i] = packed.Pick(s.codes[i], parents)
	}
	s.count, s.codes = len(parents), append(s.codes, codeOf)
	return true
}

// agreeing returns how many of the first codes are those that their streams have.
//
//go:noinline
func agreeing(codeOf, streams, codes []uint32) int {
	for i, code := range codes[:len(streams)] {
		if codeOf[streams[i]] != code {
			return i
		}
	}
	return len(streams)
}

// sort numbers the streams so that those which share a value are mostly neighbours, and returns the new number of each.
// The fields that joined last have the fewest values, and count most, after the one with the index major, unless that is -1.
func (s *streams) sort(major int) (renumbered []uint32) {
	order := packed.Sequence(s.count)
	for _, codes := range s.codes {
		packed.SortBy(order, codes)
		s.meter.Spend(4 * len(codes))
	}
	if major >= 0 {
		packed.SortBy(order, s.codes[major])
	}
	for i := range s.codes {
		s.codes[i] = packed.Pick(s.codes[i], order)
	}
	return packed.Inverse(order)
}

// writeStreams writes the stream of each row, and completes the columns that are by stream. room has an item for each row.
func (b *builder) writeStreams(s *streams, room []uint32) {
	var joined []*column
	for i := range b.columns {
		if b.columns[i].byStream {
			joined = append(joined, &b.columns[i])
		}
	}
	renumbered := s.sort(slices.IndexFunc(joined, func(col *column) bool { return col.Name == innerField }))
	ofRows := packed.PickInto(room, b.streamsOfLines(s), b.byRow, b.meter)
	rows, intervals := make([]uint32, s.count), make([]uint64, s.count)
	for from, to := range b.pieces(b.lines) {
		for row := from; row < to; row++ {
			stream := renumbered[ofRows[row]]
			ofRows[row] = stream
			rows[stream]++
			intervals[stream] |= 1 << (b.nameWriter.intervalOf[row] & 63)
		}
	}
	b.streams, b.streamCount = packed.Write(b.out, ofRows), s.count
	b.streamRows = packed.Write(b.out, rows)
	for i, col := range joined {
		var present uint64
		col.Rows, col.codes = 0, b.writeCodes(s.codes[i])
		for stream, code := range s.codes[i] {
			if code != 0 {
				col.Rows += int(rows[stream])
				present |= intervals[stream]
			}
		}
		b.nameWriter.add(col.Name, present)
	}
}
