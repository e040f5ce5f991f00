package search

import (
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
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
				all := deletionOf(t, r.lines)
				deleteLeader.Store(func() { r.stores[0].Delete(all) })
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

// A shard drops the groups that its leaders beat. The leaders' lines are then deleted, and another replica
// gives the later pages. The groups that lead now may have belonged on the first page.
func TestLeadersThatLoseTheirLinesBetweenPagesMakeWayForTheNext(t *testing.T) {
	t.Parallel()
	const groups, top = 200, 40
	for query, firstWanted := range map[string]int{
		"stats max(n) by id | top 40":                                     groups - top + 1,
		"stats max(n), count() by id | top 40":                            groups - top + 1,
		"stats min(n) as least by id | sort by least | limit 40":          1,
		"stats min(n) as least, count() by id | sort by least | limit 40": 1,
	} {
		for _, deletes := range []bool{true, false} {
			var deleteLeaders atomic.Value
			var summedAll atomic.Bool
			var firstAsked atomic.Pointer[wire.Conn]
			stopAfterFirstPage := filtering(func(c *wire.Conn, _ uint64, m msg.Message) bool {
				count, ok := m.(*msg.Count)
				if !ok {
					return true
				}
				page := &count.Page
				page.Bytes, page.MaxCells = 500, min(page.MaxCells, 3)
				switch {
				case page.Leading.Groups == 0:
					summedAll.CompareAndSwap(false, !page.Later && page.MaxCells == 0 && page.Only == nil)
				case !page.Later:
					firstAsked.Store(c)
				default:
					deleteLeaders.Load().(func())()
					return c != firstAsked.Load()
				}
				return true
			})
			onFakeClock(t, rigConfig{shards: 1, wrap: stopAfterFirstPage}, func(t *testing.T, r *rig) {
				save := func(prefix string, first, count int) {
					var records []line.Record
					for n := first; n < first+count; n++ {
						records = append(records, line.Record{Time: at(1), Fields: fieldsOf("id", fmt.Sprint(prefix, n), "n", fmt.Sprint(n))})
					}
					r.save(records, 0, 0)
				}
				deleteLeaders.Store(func() {})
				if deletes {
					save("gone", -1000, top)
					save("gone", 1000, top)
					all := deletionOf(t, r.lines)
					deleteLeaders.Store(func() { r.stores[0].Delete(all) })
				}
				save("g", 1, groups)
				s := r.stats("q", "* | "+query)
				for _, row := range s.Rows {
					if n, err := strconv.Atoi(row.By["id"][1:]); err == nil && (n < firstWanted || n >= firstWanted+top) {
						t.Errorf("%s has g%d, and so lacks a group that beats it", query, n)
					}
				}
				if s.Summary.Status != api.Complete || len(s.Rows) != top || summedAll.Load() && !deletes {
					t.Errorf("%s is %s, with %d rows; it has summed all groups: %v", query, s.Summary.Status, len(s.Rows), summedAll.Load())
				}
			})
		}
	}
}

func deletionOf(t *testing.T, lines []line.Line) deletion.Set {
	var keys []line.Key
	for _, l := range lines {
		keys = append(keys, l.Key())
	}
	record, err := deletion.Decode(deletion.Encode(keys))
	if err != nil {
		t.Fatal(err)
	}
	return deletion.Set{record}
}
