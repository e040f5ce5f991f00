package explore

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// The batch is on two replicas of its home and on a stand-in, which take turns.
func TestABatchThatStagesSwellComesInParts(t *testing.T) {
	const lines, groups = 30, 100
	w := newWorld(t)
	var nested strings.Builder
	for i := range groups {
		fmt.Fprintf(&nested, "(?P<g%d>", i)
	}
	w.query = "* | extract /^" + nested.String() + ".+" + strings.Repeat(")", groups) + "/"
	shown := map[string]int{}
	w.takeLines = func(text []byte) {
		if len(text) > 2*partBytes {
			t.Errorf("a part has %d bytes", len(text))
		}
		for l := range bytes.Lines(text) {
			shown[string(l[:bytes.IndexByte(l, ',')])]++
		}
	}
	a, b, standIn := w.shards[0][0], w.shards[0][1], w.shards[1][0]
	w.drain(0, a)
	w.drain(1, standIn)
	large := w.batch("", 0)
	large.Lines, large.Payload = lines, segment.EncodeBatch(slices.Repeat([]line.Record{{Time: large.MinTime, Message: strings.Repeat("\x01", 600)}}, lines))
	w.write(large, a, b)
	large.Diverted = true
	w.write(large, standIn)
	for range 4 {
		for i, r := range []*fakeReplica{a, b, standIn} {
			_, err := w.round(line.ShardID(i/2), r, 1<<30, false)
			w.check(err)
		}
	}
	if len(shown) != lines || w.last.More || w.gaps != nil || len(w.progress.begun) > 0 {
		t.Errorf("%d lines were shown, with gaps %q, and %v are left", len(shown), w.gaps, w.progress.begun)
	}
	for id, times := range shown {
		if times != 1 {
			t.Errorf("%s was shown %d times", id, times)
		}
	}
}
