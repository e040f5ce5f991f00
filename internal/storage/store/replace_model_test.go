package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// copyModel is a store beside the list of all that was appended to it.
type copyModel struct {
	fs        *vfs.Mem
	store     *Store
	sealLines int64
	// log has the entry at position i+1. It keeps those that have expired.
	log          []modelCopy
	synced       int
	now, horizon int64
	// plans last from one search to the next, with all that they remember.
	plans map[string]*segment.Plan
}

type modelCopy struct {
	batch   int
	arrival int64
}

func sentAt(n int, arrival int64) *line.Batch {
	b := testBatch(n)
	b.Arrival, b.Dataset = arrival, line.Dataset(n%3)
	return b
}

func (m *copyModel) open(t *rapid.T, fs *vfs.Mem) *Store {
	s, err := NewShared(SharedConfig{FS: fs, Manual: true, SealLines: m.sealLines}).Open(testDir, nil)
	must(t, err)
	return s
}

// last returns the index of a batch's last copy, or -1.
func (m *copyModel) last(batch int) int {
	for i, c := range slices.Backward(m.log) {
		if c.batch == batch {
			return i
		}
	}
	return -1
}

func (m *copyModel) send(t *rapid.T) {
	for _, n := range rapid.SliceOfN(rapid.IntRange(0, 40), 1, 20).Draw(t, "batches") {
		for m.store.Writable() != nil {
			m.step(t)
		}
		m.now++
		arrival := max(m.horizon, m.now-rapid.Int64Range(0, 20).Draw(t, "delay"))
		since := arrival - rapid.SampledFrom([]int64{0, 10, 1000}).Draw(t, "grace")
		last := m.last(n)
		stands := last >= 0 && m.log[last].arrival >= max(since, m.horizon)
		if !stands {
			last, m.log = len(m.log), append(m.log, modelCopy{n, arrival})
		}
		held, fresh, err := m.store.AppendUnlessHeld(sentAt(n, arrival), since)
		must(t, err)
		if fresh == stands || int(held.Pos) != last+1 || held.Arrival != m.log[last].arrival {
			t.Fatalf("batch %d is at %d from %d, fresh %v; want %d, %v", n, held.Pos, held.Arrival, fresh, last+1, m.log[last])
		}
	}
}

func (m *copyModel) step(t *rapid.T) {
	_, err := m.store.Step()
	must(t, err)
}

func (m *copyModel) sync(t *rapid.T) {
	_, err := m.store.Sync()
	must(t, err)
	m.synced = len(m.log)
}

func (m *copyModel) expire(t *rapid.T) {
	m.horizon = max(m.horizon, m.now-rapid.Int64Range(0, 100).Draw(t, "retention"))
	m.store.Expire(m.horizon, line.Horizon{Dataset: 1, Arrival: m.horizon}, line.Horizon{Dataset: 2, Arrival: m.horizon})
}

// crash cuts the power at some operation of a commit and the background work after it.
func (m *copyModel) crash(t *rapid.T) {
	left, rng := rapid.IntRange(0, 20).Draw(t, "operations"), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "tear"), 0))
	var crashed *vfs.Mem
	m.fs.SetHook(func(op vfs.Op, _ string) error {
		if left--; op != vfs.OpRead && left < 0 && crashed == nil {
			crashed = m.fs.Crash(rng)
		}
		return nil
	})
	_, err := m.store.Sync()
	must(t, err)
	settle(t, m.store)
	if crashed == nil {
		crashed = m.fs.Crash(rng)
	}
	m.reopen(t, crashed)
	must(t, m.store.Damage())
}

// loseLog leaves the store nothing but its segments from which to tell what was masked.
func (m *copyModel) loseLog(t *rapid.T) {
	must(t, m.store.Flush())
	m.sync(t)
	if files := m.store.view.files; len(files) == 0 || files[len(files)-1].info.Last != m.store.End() {
		t.Skip("the segments do not tell where the log ended")
	}
	fs := m.fs.Clone()
	must(t, fs.Remove(testDir+"/"+logName))
	m.reopen(t, fs)
	must(t, m.store.Discard(nil))
}

func (m *copyModel) reopen(t *rapid.T, fs *vfs.Mem) {
	fs.SetHook(nil)
	m.fs, m.store = fs, m.open(t, fs)
	m.store.Expire(m.horizon, line.Horizon{Dataset: 1, Arrival: m.horizon}, line.Horizon{Dataset: 2, Arrival: m.horizon})
	end := int(m.store.End())
	if end < m.synced {
		t.Fatalf("%d batches were synced, and %d are left", m.synced, end)
	}
	m.log, m.synced = m.log[:end], end
}

// rebuild replaces the store with one that has copied its segments.
func (m *copyModel) rebuild(t *rapid.T) {
	must(t, m.store.Flush())
	if files := m.store.view.files; len(files) == 0 || files[len(files)-1].info.Last != m.store.End() {
		t.Skip("the segments do not tell where the log ends")
	}
	fs := vfs.NewMem()
	rebuilt := m.open(t, fs)
	for _, f := range m.store.view.files {
		data, err := m.store.ReadSegment(f.entry(), 0, int(f.bytes))
		must(t, err)
		in, err := rebuilt.Import(f.entry())
		must(t, err)
		_, err = in.Write(data)
		must(t, errors.Join(err, in.Commit()))
	}
	_, err := rebuilt.Sync()
	must(t, err)
	m.reopen(t, fs.Crash(nil))
}

// shown checks the index against the list, and returns the batches that searches must see.
func (m *copyModel) shown(t *rapid.T, n *Snapshot) (batches []int) {
	entries, _, err := n.Refs(0, len(m.log)+1)
	must(t, err)
	stored := map[int]segment.Entry{}
	for _, e := range entries {
		stored[int(e.Pos)-1] = e
	}
	for i, c := range m.log {
		e, ok := stored[i]
		switch last := m.last(c.batch); {
		case !ok && c.arrival >= m.horizon:
			t.Fatalf("position %d has gone before its time", i+1)
		case !ok:
			continue
		case batchNumber(e.ID) != c.batch || e.Arrival != c.arrival || e.Tag != uint32(c.batch+1) || int(e.Dataset) != c.batch%3:
			t.Fatalf("position %d has %+v, want %v", i+1, e, c)
		case e.Masked && last == i:
			t.Fatalf("the last copy of batch %d is masked", c.batch)
		case !e.Masked && last != i && stored[last].Pos != 0:
			t.Fatalf("batch %d shows at %d and %d", c.batch, i+1, last+1)
		case !e.Masked:
			batches = append(batches, c.batch)
			if pos, err := n.Find(e.BatchRef); pos != e.Pos || err != nil {
				t.Fatalf("batch %d is found at %d, not %d: %v", c.batch, pos, e.Pos, err)
			}
		}
	}
	return batches
}

func (m *copyModel) search(t *rapid.T, n *Snapshot, batches []int) {
	q := syntax.MustParse(rapid.SampledFrom(testQueries).Draw(t, "query"))
	keys := everything
	if lines := filterAndSort(batches, q, everything, false); len(lines) > 0 {
		key := rapid.Map(rapid.SampledFrom(lines), func(l line.Line) line.Key { return l.Key() })
		keys = rapid.SampledFrom([]segment.Range{
			everything, {After: key.Draw(t, "after"), Before: line.MaxKey}, {After: line.MinKey, Before: key.Draw(t, "before")},
		}).Draw(t, "keys")
	}
	checkScan(t, n, batches, q, keys, rapid.Bool().Draw(t, "descending"))
	if m.plans[q.Source] == nil {
		m.plans[q.Source] = segment.NewPlan(q.Plan)
	}
	got, want := segment.Counts{Step: 50, By: "level"}, map[segment.Bucket]uint64{}
	c := n.Count(m.plans[q.Source], 0, 1000, &got)
	defer c.Close()
	for done := false; !done; {
		var err error
		done, err = c.Next()
		must(t, err)
	}
	for _, l := range filterAndSort(batches, q, everything, false) {
		want[segment.Bucket{Time: l.Time / 50 * 50, Value: l.Fields[0].Value}]++
	}
	if !maps.Equal(got.Buckets, want) {
		t.Fatalf("%s: counted %v, want %v", q.Source, got.Buckets, want)
	}
	checkDated(t, n, batches, rapid.Int64Range(0, 60).Draw(t, "first"), rapid.Int64Range(60, 130).Draw(t, "last"))
	must(t, checkTally(n, m.plans[q.Source], 0, 1000, len(filterAndSort(batches, q, everything, false))))
}

// Whatever is sent again, and whatever then happens to the files, each batch shows once until its last copy expires.
func TestEachBatchShowsOnceUntilItsLastCopyExpires(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &copyModel{fs: vfs.NewMem(), now: 2000, plans: map[string]*segment.Plan{}}
		m.sealLines = rapid.SampledFrom([]int64{8, 100}).Draw(t, "lines to seal")
		m.store = m.open(t, m.fs)
		old, err := m.store.Snapshot()
		must(t, err)
		var oldBatches []int
		t.Repeat(map[string]func(*rapid.T){
			"send": m.send, "send more": m.send, "step": m.step, "sync": m.sync, "expire": m.expire,
			"crash": m.crash, "lose the log": m.loseLog, "rebuild": m.rebuild,
			"settle": func(t *rapid.T) { settle(t, m.store) },
			"": func(t *rapid.T) {
				n, err := m.store.Snapshot()
				must(t, err)
				batches := m.shown(t, n)
				m.search(t, n, batches)
				m.search(t, old, oldBatches)
				old.Release()
				old, oldBatches = n, batches

				lines := int64(len(filterAndSort(batches, syntax.MustParse("*"), everything, false)))
				var before int64
				for dataset := range line.Dataset(3) {
					own, _, err := n.LinesBefore(dataset, m.now+1)
					must(t, err)
					before += own
				}
				if stats := m.store.Stats(); stats.Lines != lines || before != lines || err != nil {
					t.Fatalf("there are %d lines, but Stats has %d and LinesBefore %d: %v", lines, stats.Lines, before, err)
				}
			},
		})
	})
}
