package serve

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment"
	"github.com/shardlight/shardlight/internal/store"
	"github.com/shardlight/shardlight/internal/vfs"
)

const streamLines = 30_000

// streamStore has batches that overlap in time. Those in long have far longer lines.
func streamStore(t *testing.T, long ...int) *store.Store {
	host := store.NewHost(store.HostConfig{FS: vfs.NewMem(), Manual: true, SealLines: 4000, CacheBytes: 1 << 20})
	t.Cleanup(host.Close)
	st, err := host.Open("/shard", nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { st.Close() })
	const batchLines = 200
	for n := range streamLines / batchLines {
		records := make([]line.Record, batchLines)
		for i := range records {
			records[i] = line.Record{Time: int64(n*batchLines + 2*i + 1), Message: fmt.Sprint("line ", n, " ", i)}
			if slices.Contains(long, n) {
				records[i].Message += strings.Repeat(" long", 800)
			}
		}
		b := line.Batch{Lines: batchLines, Payload: segment.EncodeBatch(records)}
		b.ID[0], b.MinTime, b.MaxTime = byte(n+1), records[0].Time, records[batchLines-1].Time
		if _, _, err = st.Append(&b); err == nil {
			_, err = st.Sync()
		}
		for worked := true; worked && err == nil; {
			worked, err = st.Step()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return st
}

// stream runs a scan's rounds, and reports whether any used an ahead, and whether one gave up.
func stream(t *testing.T, st *store.Store, m msg.Scan, places chan struct{}) (data []byte, used, gaveUp bool) {
	snapshot, err := st.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	s, plan := &session{snapshot: snapshot}, segment.NewPlan(query.MustParse(m.Query))
	defer s.close()
	for done := false; !done; {
		j := newScanJob(&m, plan, func() error { return nil }, s, places)
		used = used || len(places) > 0
		var reply msg.Reply
		for reply == nil {
			if reply, err = j.Step(); err != nil {
				t.Fatal(err)
			}
		}
		frame := reply.(*msg.Lines)
		data, done, m.Start = append(data, frame.Data...), frame.Done, frame.Watermark
		j.Close()
	}
	return data, used, s.noAhead
}

func TestReadingAheadChangesNoByte(t *testing.T) {
	even, uneven := streamStore(t), streamStore(t, 70, 71, 72, 73, 74, 75, 76, 77)
	for _, st := range []*store.Store{even, uneven} {
		for _, lines := range []int{1000, streamLines} { // so that either credit runs out first
			for _, descending := range []bool{false, true} {
				m := msg.Scan{
					Ask: msg.Ask{Broad: true}, Query: "*", Start: line.FirstKey(0), End: line.LastKey(2 * streamLines),
					Descending: descending, Lines: lines, Bytes: aheadAfterBytes, Keep: true,
				}
				if descending {
					m.Start, m.End = m.End, m.Start
				}
				places := make(chan struct{}, 1)
				want, _, _ := stream(t, st, m, nil)
				got, used, gaveUp := stream(t, st, m, places)
				if !bytes.Equal(got, want) || bytes.Count(got, []byte(`"message"`)) != streamLines {
					t.Errorf("%+v: %d bytes, and %d without reading ahead", m, len(got), len(want))
				}
				if !used || len(places) != 0 || gaveUp && st == even {
					t.Errorf("%+v: used %v, gave up %v, %d places still held", m, used, gaveUp, len(places))
				}
			}
		}
	}
}

// One line takes far longer than maxRunTime to match.
func TestACostlyMatchInAnAheadChangesNoByte(t *testing.T) {
	st := streamStore(t, 149)
	m := msg.Scan{
		Ask: msg.Ask{Broad: true}, Query: `/^line 149 7 .*[a-z ]{1000}[a-z ]{900}$|\d$/`, Start: line.FirstKey(0), End: line.LastKey(2 * streamLines),
		Lines: 1000, Bytes: aheadAfterBytes, Keep: true,
	}
	got, used, gaveUp := stream(t, st, m, make(chan struct{}, 1))
	if want, _, _ := stream(t, st, m, nil); !bytes.Equal(got, want) || !bytes.Contains(got, []byte("line 149 7 ")) || !used {
		t.Errorf("%d bytes, and %d without reading ahead; used %v", len(got), len(want), used)
	}
	t.Logf("gave up: %v", gaveUp)
}
