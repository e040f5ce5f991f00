package serve

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

func TestLinesThatCompressWellMayPassTheirCredit(t *testing.T) {
	const credit = 8 << 10
	r := newValuesRig(t, 0)
	for range 5 {
		r.addBatch(false)
	}
	scan := func(compress bool, expandedBytes int) (sent, expanded int) {
		s := &session{server: r.Server, snapshot: must(r.store.Snapshot())}
		defer s.snapshot.Release()
		defer s.closeScan()
		m := msg.Scan{Start: line.FirstKey(0), End: line.LastKey(r.lines), Lines: 1000, Bytes: credit, Compress: compress, ExpandedBytes: expandedBytes}
		j := newScanJob(&m, segment.NewPlan(syntax.MustParse("*").Plan), func() error { return nil }, s)
		defer j.Close()
		for must(j.Step()) == nil {
			continue
		}
		sent = len(j.reply.Data)
		must(0, j.reply.Expand())
		return sent, len(j.reply.Data)
	}
	if sent, expanded := scan(true, 1<<20); sent > credit*5/4 || expanded < 2*credit {
		t.Errorf("%d bytes of lines were sent as %d", expanded, sent)
	}
	for _, c := range []struct {
		compress            bool
		expandedBytes, most int
	}{{true, credit * 3 / 2, credit * 3 / 2}, {true, 0, credit}, {false, 1 << 20, credit}} {
		if _, expanded := scan(c.compress, c.expandedBytes); expanded > c.most || expanded < c.most-1000 {
			t.Errorf("%+v: %d bytes of lines", c, expanded)
		}
	}
}
