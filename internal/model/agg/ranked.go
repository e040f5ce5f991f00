package agg

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Ranked is the state of a plan's Ranking: the first lines in some order. It takes them by AddLine, and not by Add.
//
// A state that has no room for a line remembers that line's place as its bound, and holds every line before that. A merged
// state has the least of the bounds. So the lines of any state are the very first of all that it was given, however few.
//
//	| bound | place, line | place, line ...     each after its size as a varint
//	line:  | time | dataset | message | name, value | name, value ...     the text after their sizes
type Ranked struct {
	most query.Ranking
	// lines are in order up to settled.
	lines          []RankedLine
	settled, bytes int
	// bound is empty until a line has been left out.
	bound string
	// From is where the lines lie that are merged next.
	From Holder
}

// Holder is a shard, and its cluster's place among those that are read, by name.
type Holder struct {
	Shard   line.ShardID
	Cluster int
}

// RankedLine is a line and its place, which ends with its ID. Lines of several clusters may share a place, and a state then has all of them or none.
type RankedLine struct {
	Place string
	Holder
	encoded string
}

// lineHeadBytes holds a line's time and dataset.
const lineHeadBytes = 8 + 4

// NewRanked returns a state with no lines.
func NewRanked(r query.Ranking) *Ranked { return &Ranked{most: r} }

// Add panics.
func (*Ranked) Add(*Value, uint32) { panic("agg: a Ranked needs whole lines") }

// Beyond reports whether every place that starts with these bytes lies past the bound.
func (r *Ranked) Beyond(start string) bool { return r.bound != "" && start >= r.bound }

// LeaveOut notes that a line is not given to the state.
func (r *Ranked) LeaveOut(place string) {
	if !r.Beyond(place) {
		r.bound, r.settled = strings.Clone(place), 0
	}
}

// AddLine takes a line.
func (r *Ranked) AddLine(place string, dataset line.Dataset, record *line.Record) {
	if r.Beyond(place) {
		return
	}
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, record.Size()+64), uint64(record.Time))
	encoded = appendSized(binary.LittleEndian.AppendUint32(encoded, uint32(dataset)), record.Message)
	for _, f := range record.Fields {
		encoded = appendSized(appendSized(encoded, f.Name), f.Value)
	}
	r.add(RankedLine{Place: place, encoded: scan.String(encoded)})
}

func (l *RankedLine) size() int { return len(l.Place) + len(l.encoded) }

func (r *Ranked) add(l RankedLine) {
	if r.Beyond(l.Place) {
		return
	}
	r.lines, r.bytes = append(r.lines, l), r.bytes+l.size()
	if len(r.lines) > r.most.Lines+r.most.Lines/2 || r.bytes > r.most.Bytes+r.most.Bytes/4 {
		r.settle()
	}
}

// settle sorts the lines, and leaves out those that there is no room for.
func (r *Ranked) settle() {
	if r.settled == len(r.lines) {
		return
	}
	slices.SortFunc(r.lines, func(a, b RankedLine) int { return cmp.Or(strings.Compare(a.Place, b.Place), a.Cluster-b.Cluster) })
	r.bytes = 0
	for i, l := range r.lines {
		lacksRoom := i >= r.most.Lines || i > 0 && r.bytes+l.size() > r.most.Bytes
		if r.Beyond(l.Place) || lacksRoom && (i == 0 || l.Place != r.lines[i-1].Place) {
			r.LeaveOut(l.Place)
			r.lines = slices.Delete(r.lines, i, len(r.lines))
			break
		}
		r.bytes += l.size()
	}
	r.settled = len(r.lines)
}

// Lines returns the lines in order, and reports whether more follow them.
func (r *Ranked) Lines() (lines []RankedLine, more bool) {
	r.settle()
	return r.lines, r.bound != ""
}

func (r *Ranked) Append(dst []byte) []byte {
	r.settle()
	dst = appendSized(dst, r.bound)
	for _, l := range r.lines {
		dst = appendSized(appendSized(dst, l.Place), l.encoded)
	}
	return dst
}

// CellsByShard encodes the state as cells of its plan. Each has the bound, and the lines of one shard, whose number is its step.
func (r *Ranked) CellsByShard(plan *Plan) []byte {
	r.settle()
	table := plan.NewTable()
	stateOf := func(shard line.ShardID) *Ranked {
		own := table.State(table.AddLines("", int64(shard), 0), 0).(*Ranked)
		own.bound = r.bound
		return own
	}
	stateOf(0)
	for _, l := range r.lines {
		own := stateOf(l.Shard)
		own.lines, own.settled = append(own.lines, l), own.settled+1
	}
	return table.Encode()
}

func (r *Ranked) Merge(encoded []byte) error {
	bound, encoded, err := cutSized(encoded)
	if len(bound) > 0 {
		r.LeaveOut(string(bound))
	}
	for err == nil && len(encoded) > 0 {
		var place, body []byte
		place, encoded, _ = cutSized(encoded) // If that fails, so does the next.
		body, encoded, err = cutSized(encoded)
		if len(place) < line.IDSize || len(body) < lineHeadBytes {
			return ErrMalformed
		}
		if r.Beyond(scan.String(place)) {
			break
		}
		r.add(RankedLine{Place: string(place), Holder: r.From, encoded: string(body)})
	}
	return err
}

func (r *Ranked) Bytes() int { return 96 + 48*len(r.lines) + r.bytes }

// Dataset returns that of the line.
func (l *RankedLine) Dataset() line.Dataset {
	return line.Dataset(binary.LittleEndian.Uint32([]byte(l.encoded[8:lineHeadBytes])))
}

// Decode returns the line.
func (l *RankedLine) Decode() (decoded line.Line, err error) {
	encoded := []byte(l.encoded)
	decoded.ID, decoded.Time = line.IDFromBytes([]byte(l.Place[len(l.Place)-line.IDSize:])), int64(binary.LittleEndian.Uint64(encoded))
	message, encoded, err := cutSized(encoded[lineHeadBytes:])
	decoded.Message = scan.String(message)
	for err == nil && len(encoded) > 0 {
		var name, value []byte
		name, encoded, _ = cutSized(encoded) // If that fails, so does the next.
		value, encoded, err = cutSized(encoded)
		decoded.Fields = append(decoded.Fields, line.Field{Name: scan.String(name), Value: scan.String(value)})
	}
	return decoded, err
}
