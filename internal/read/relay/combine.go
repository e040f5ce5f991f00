package relay

import (
	"cmp"
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// This is an experiment, which is right only for a page of the newest 500 lines whose counts need no second round.
// The file relay-mode, beside the program, says "sum", "merge", both or neither.
var summing, merging atomic.Bool

func init() {
	program, _ := os.Executable()
	go func() {
		for range time.Tick(time.Second) {
			mode, _ := os.ReadFile(program[:strings.LastIndexByte(program, '/')] + "/relay-mode")
			summing.Store(strings.Contains(string(mode), "sum"))
			merging.Store(strings.Contains(string(mode), "merge"))
		}
	}()
}

const pageLines = 501

// combine sums and merges the replies of each search in a bundle.
func combine(held []heldReply) {
	if !summing.Load() && !merging.Load() {
		return
	}
	key := func(h heldReply) uint64 {
		if h.relayed.Message.Kind() != new(msg.SeveralReplies).Kind() {
			return 0
		}
		return h.search
	}
	slices.SortStableFunc(held, func(a, b heldReply) int { return cmp.Compare(key(a), key(b)) })
	for len(held) > 0 {
		n := 1
		for n < len(held) && key(held[n]) == key(held[0]) {
			n++
		}
		if n > 1 && key(held[0]) != 0 {
			combineSearch(held[:n])
		}
		held = held[n:]
	}
}

func combineSearch(held []heldReply) {
	var replies []*msg.SeveralReplies
	for i := range held {
		opened, err := held[i].relayed.Message.(*msg.Opaque).Open()
		if err != nil {
			return
		}
		held[i].relayed.Message = opened
		replies = append(replies, opened.(*msg.SeveralReplies))
		if len(replies[i].Parts) != len(replies[0].Parts) || replies[i].Unproven {
			return
		}
	}
	summed := false
	for part := range replies[0].Parts {
		var counts []*msg.Counts
		var frames []*msg.Lines
		for _, reply := range replies {
			switch m := reply.Parts[part].(type) {
			case *msg.Counts:
				if m.Outcome == msg.Counted && m.MaxUndercount == 0 && len(m.Diverted) == 0 && m.Total > 0 {
					counts = append(counts, m)
				}
			case *msg.Lines:
				frames = append(frames, m)
			}
		}
		if len(counts) > 1 && summing.Load() {
			sum(counts)
			summed = true
		}
		if len(frames) > 1 && merging.Load() {
			cut(frames)
		}
	}
	for i := 0; summed && i < len(held); i++ {
		held[i].relayed.Summed = len(held) - i
	}
}

// sum moves all counts into the first reply.
func sum(counts []*msg.Counts) {
	const width = 256 // steps, as a ring
	rows, places := map[string]*[width]msg.Cell{}, 0
	for _, m := range counts {
		places = max(places, msg.PackedPlaces(m.DictionaryLength))
	}
	sums := make([]uint64, places)
	var total uint64
	var cells []msg.Cell
	for _, m := range counts {
		_ = m.Table.Rows(&cells, func(value []byte, _ bool, cells []msg.Cell) {
			row := rows[string(value)]
			if row == nil {
				row = new([width]msg.Cell)
				rows[string(value)] = row
			}
			for _, c := range cells {
				row[c.Step%width] = msg.Cell{Step: c.Step, Count: row[c.Step%width].Count + c.Count}
			}
		})
		m.Packed.AddTo(sums)
		total += m.Total
		m.Table, m.Packed, m.Total = nil, nil, 0
	}
	first := counts[0]
	for value, row := range rows {
		first.Table = first.Table.AppendRow(value, value != "", slices.DeleteFunc(row[:], func(c msg.Cell) bool { return c.Count == 0 }))
	}
	narrow := make([]uint32, places)
	for i, n := range sums {
		narrow[i] = uint32(n)
	}
	first.Total, first.Packed = total, msg.PackCounts(nil, narrow)
}

// cut drops the lines that a whole page of the others beat.
func cut(frames []*msg.Lines) {
	size := func(data []byte) int { return line.KeySize + 4 + int(binary.BigEndian.Uint32(data[line.KeySize:])) }
	var keys []line.Key
	expanded := make([]msg.Lines, len(frames))
	for i, frame := range frames {
		expanded[i] = *frame
		expanded[i].Buffer = nil
		if expanded[i].Expand() != nil {
			return
		}
		defer release(&msg.Opaque{Buffer: expanded[i].Buffer})
		for data := expanded[i].Data; len(data) > 0; data = data[size(data):] {
			keys = append(keys, line.KeyFromBytes(data))
		}
	}
	if len(keys) <= pageLines {
		return
	}
	slices.SortFunc(keys, func(a, b line.Key) int { return cmp.Compare(b.Time, a.Time) })
	for i, frame := range frames {
		all := expanded[i].Data
		for data := all; len(data) > 0; data = data[size(data):] {
			if key := line.KeyFromBytes(data); key.Time < keys[pageLines-1].Time {
				frame.Data, frame.Compressed = slices.Clone(all[:len(all)-len(data)]), false
				frame.Done, frame.NextBytes, frame.HeldBack, frame.Watermark = false, 0, true, merge.Descending.Previous(key)
				frame.Compress()
				break
			}
		}
	}
}
