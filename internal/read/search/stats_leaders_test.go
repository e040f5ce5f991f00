package search

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// The lines that put the group "gone" first are deleted after it has been ranked, and before it is summed.
func TestALeaderThatLosesItsLinesMakesWayForTheNext(t *testing.T) {
	t.Parallel()
	for _, keepsALine := range []bool{false, true} {
		for query, want := range map[string][]string{
			"stats max(n), count() by id | top 2":                            {"g9", "g8"},
			"stats min(n) as least, count() by id | sort by least | limit 2": {"g1", "g2"},
			"stats count(), sum(n) by id | top 2":                            {"g9", "g8"},
		} {
			var deleteLeader atomic.Value
			onceRanked := onPages(func(m *msg.Count) {
				m.Page.MaxCells = min(m.Page.MaxCells, 3)
				if len(m.Page.Only) > 0 {
					deleteLeader.Load().(func())()
				}
			})
			onFakeClock(t, rigConfig{shards: 1, wrap: onceRanked}, func(t *testing.T, r *rig) {
				save := func(id string, n, lines int) {
					r.save(slices.Repeat([]line.Record{{Time: at(1), Fields: fieldsOf("id", id, "n", fmt.Sprint(n))}}, lines), 0, 0)
				}
				save("gone", 0, 20)
				save("gone", 100, 20)
				var keys []line.Key
				for _, l := range r.lines {
					keys = append(keys, l.Key())
				}
				record, err := deletion.Decode(deletion.Encode(keys))
				if err != nil {
					t.Fatal(err)
				}
				deleteLeader.Store(func() { r.stores[0].Delete(deletion.Set{record}) })
				for n := 1; n < 10; n++ {
					save(fmt.Sprint("g", n), n, n)
				}
				if keepsALine {
					save("gone", 5, 1)
				}
				s := r.stats("q", "* | "+query)
				var got []string
				for _, row := range s.Rows {
					got = append(got, row.By["id"])
				}
				if s.Summary.Status != api.Complete || !slices.Equal(got, want) {
					t.Errorf("%s is %s, with the groups %v and not %v", query, s.Summary.Status, got, want)
				}
			})
		}
	}
}
