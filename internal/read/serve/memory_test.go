package serve

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

func TestCachedPlansAreBoundedInBytes(t *testing.T) {
	var cache planCache
	terms := strings.Repeat("88-412* OR /a./ OR ", 500)
	for i := range 128 {
		for search := range 1 + i%2 {
			if _, err := cache.get(syntax.MustEncode(fmt.Sprint(terms, i)), segment.Only(line.DefaultDataset), uint64(2*i+search)); err != nil {
				t.Fatal(err)
			}
		}
	}
	// Each takes over 2 MB.
	if most := (maxNewBytes + maxLargeBytes) / (2 << 20); len(cache.plans) > most {
		t.Errorf("%d plans are kept", len(cache.plans))
	}
}

func TestScansShedTheirLinesOnceTheNodeHoldsTooMany(t *testing.T) {
	st, server := streamStore(t), new(Server)
	for _, others := range []int64{0, maxScanBytes} {
		snapshot, err := st.Snapshot()
		if err != nil {
			t.Fatal(err)
		}
		server.scanBytes.Store(others)
		s, plan := &session{server: server, snapshot: snapshot}, segment.NewPlan(syntax.MustParse("*").Plan)
		m := msg.Scan{Start: line.FirstKey(0), End: line.LastKey(2 * streamLines), Lines: 1001, Bytes: 64 << 20, Keep: true}
		lines, most := 0, others
		for done := false; !done; {
			j := newScanJob(&m, plan, func() error { return nil }, s)
			for reply := msg.Reply(nil); reply == nil; most = max(most, server.scanBytes.Load()) {
				if reply, err = j.Step(); err != nil {
					t.Fatal(err)
				}
			}
			lines, done, m.Start = lines+j.lines, j.reply.Done, j.reply.Watermark
		}
		s.close()
		if lines != streamLines || most == 0 || most > maxScanBytes || server.scanBytes.Load() != others {
			t.Errorf("beside %d bytes: %d lines, a peak of %d bytes, and %d left", others, lines, most, server.scanBytes.Load())
		}
	}
}
