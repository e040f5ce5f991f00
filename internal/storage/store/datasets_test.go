package store

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

var datasetNames = []string{"default", "debug", "payments", "audit"}

// datasetOf gives the first two datasets most of the batches.
func datasetOf(n int) string { return datasetNames[[]int{0, 1, 1, 0, 1, 2, 1, 0, 1, 1, 3}[n%11]] }

func inDataset(n int) *line.Batch {
	records := testRecords(n)
	for i := range records {
		records[i].Fields = append(records[i].Fields, line.Field{Name: "of_" + datasetOf(n), Value: "x"})
	}
	b := newBatch(n, records)
	b.Dataset = line.DatasetNamed(datasetOf(n))
	return b
}

// datasetModel is a store whose batch n is at position n+1, and arrived at 1000+n.
type datasetModel struct {
	fs       *vfs.Mem
	store    *Store
	sent     int
	horizons map[string]int64
	// plan is shared by the searches of all the lists, with all that it remembers.
	plan *segment.Plan
}

func (m *datasetModel) open(t fataler) {
	var err error
	m.store, err = NewShared(SharedConfig{FS: m.fs, Manual: true, SealLines: 30}).Open(testDir, nil)
	must(t, err)
}

func (m *datasetModel) send(t fataler, batches int) {
	for end := m.sent + batches; m.sent < end; m.sent++ {
		if m.store.Writable() != nil {
			settle(t, m.store)
		}
		_, _, err := m.store.Append(inDataset(m.sent))
		must(t, err)
	}
}

func (m *datasetModel) expire(name string, horizon int64) {
	m.horizons[name] = max(m.horizons[name], horizon)
	if name == line.DefaultDataset {
		m.store.Expire(horizon)
	} else {
		m.store.Expire(0, line.Horizon{Dataset: line.DatasetNamed(name), Arrival: horizon})
	}
}

// held returns the batches in the log, each of which must be whole and in its place. Only expired ones may be absent.
func (m *datasetModel) held(t fataler, n *Snapshot) (held []int) {
	entries, _, err := n.Refs(0, m.sent+1)
	must(t, err)
	for _, e := range entries {
		held = append(held, batchNumber(e.ID))
	}
	for number := range m.sent {
		want := inDataset(number)
		pos, err := n.Find(want.BatchRef)
		must(t, err)
		read, err := n.Read([]line.BatchRef{want.BatchRef}, 1)
		must(t, err)
		switch got := read[0]; {
		case !slices.Contains(held, number):
			if pos != 0 || want.Arrival >= m.horizons[datasetOf(number)] {
				t.Fatalf("batch %d of %s is not listed, and is found at %d", number, datasetOf(number), pos)
			}
		case int(pos) != number+1 || got.Dataset != want.Dataset || got.Arrival != want.Arrival || got.Lines != want.Lines:
			t.Fatalf("batch %d is at %d: %+v", number, pos, got)
		}
	}
	return held
}

// search compares every way of reading some datasets with a plain filter.
func (m *datasetModel) search(t fataler, names []string) {
	n, err := m.store.Snapshot()
	must(t, err)
	defer n.Release()
	n.Restrict(segment.Only(line.ListDatasets(names...)))
	var positions []line.Pos
	var visible []int
	wantNames := map[string]bool{}
	for _, number := range m.held(t, n) {
		positions = append(positions, line.Pos(number+1))
		if slices.Contains(names, datasetOf(number)) {
			visible, wantNames["level"], wantNames["of_"+datasetOf(number)] = append(visible, number), true, true
		}
	}
	checkDated(t, n, visible, int64(m.sent), int64(2*m.sent))
	want := filterAndSort(visible, syntax.MustParse("paid"), everything, false)

	scanner, scanned := n.Scan(m.plan, everything, false), 0
	defer scanner.Close()
	for step, err := scanner.Next(); step != segment.Done || err != nil; step, err = scanner.Next() {
		must(t, err)
		if step != segment.Found {
			continue
		}
		dataset, err := scanner.Dataset()
		must(t, err)
		if key := scanner.Key(); scanned >= len(want) || key != want[scanned].Key() || n.Datasets().Name(dataset) != datasetOf(batchNumber(key.ID.Batch)) {
			t.Fatalf("%v: line %d is %v, of the dataset %d", names, scanned, key, dataset)
		}
		scanned++
	}
	counts, counted, followed := new(segment.Counts), 0, 0
	runCounter(t, n.Count(m.plan, line.MinKey.Time, line.MaxKey.Time, counts))
	for _, lines := range counts.Buckets {
		counted += int(lines)
	}
	must(t, n.MatchBatches(m.plan, positions, func(pos line.Pos, _ uint32, r *line.Record) bool {
		followed++
		return strings.HasPrefix(r.Message, fmt.Sprintf("batch %d ", pos-1))
	}))
	if scanned != len(want) || counted != len(want) || followed != len(want) {
		t.Fatalf("%v: %d lines are scanned, %d counted and %d followed, want %d", names, scanned, counted, followed, len(want))
	}
	fields := nameset.New(100, "")
	runCounter(t, n.Fields(0, 1<<40, nil, fields))
	if got, _ := fields.List(); !slices.Equal(got, slices.Sorted(maps.Keys(wantNames))) {
		t.Fatalf("%v: the names are %v", names, got)
	}
}

// checkSettled requires every batch to be gone that has outlived its retention by a fifth, and the sums to be right.
func (m *datasetModel) checkSettled(t fataler) {
	n, err := m.store.Snapshot()
	must(t, err)
	defer n.Release()
	lines := map[string]int64{}
	for _, number := range m.held(t, n) {
		name := datasetOf(number)
		lines[name] += int64(len(testRecords(number)))
		if horizon := m.horizons[name]; name != line.DefaultDataset && int64(1000+number) < horizon-(int64(1000+m.sent)-horizon)/5 {
			t.Fatalf("batch %d of %s is still there, at the horizon %d", number, name, horizon)
		}
	}
	for _, name := range datasetNames {
		before, _, err := n.LinesBefore(line.DatasetNamed(name), math.MaxInt64)
		if held := m.store.Holdings()[line.DatasetNamed(name)].Lines; err != nil || held != lines[name] || before != held {
			t.Fatalf("%s has %d lines, but its holding %d and LinesBefore %d: %v", name, lines[name], held, before, err)
		}
	}
}

func TestDatasetsAreReadAndExpireApart(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &datasetModel{fs: vfs.NewMem(), horizons: map[string]int64{}, plan: segment.NewPlan(syntax.MustParse("paid").Plan)}
		m.open(t)
		defer func() { must(t, m.store.Close()) }()
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) { m.send(t, rapid.IntRange(1, 40).Draw(t, "batches")) },
			"expire": func(t *rapid.T) {
				m.expire(rapid.SampledFrom(datasetNames).Draw(t, "dataset"), int64(1000+m.sent-rapid.IntRange(0, m.sent).Draw(t, "kept")))
			},
			"settle": func(t *rapid.T) {
				settle(t, m.store)
				m.checkSettled(t)
			},
			"restart": func(t *rapid.T) {
				m.send(t, 1) // A horizon is as durable as the next batch.
				must(t, m.store.Close())
				m.open(t)
				for name, horizon := range m.horizons {
					if got := m.store.HorizonOf(line.DatasetNamed(name)); got != horizon {
						t.Fatalf("the horizon of %s went from %d to %d", name, horizon, got)
					}
				}
			},
			"search": func(t *rapid.T) {
				m.search(t, rapid.SliceOfN(rapid.SampledFrom(datasetNames), 0, 4).Draw(t, "datasets"))
			},
		})
		m.search(t, datasetNames)
	})
}

func TestASmallDatasetThatIsKeptLongKeepsOnlyItsOwnBytes(t *testing.T) {
	const batches, kept = 4000, 100
	shared := &datasetModel{fs: vfs.NewMem(), horizons: map[string]int64{}, plan: segment.NewPlan(syntax.MustParse("paid").Plan)}
	shared.open(t)
	defer shared.store.Close()
	for shared.sent < batches {
		shared.send(t, kept/4)
		for _, name := range datasetNames[:3] {
			shared.expire(name, int64(1000+shared.sent-kept))
		}
		settle(t, shared.store)
	}
	for _, name := range datasetNames[:3] {
		shared.expire(name, 1000+batches)
	}
	settle(t, shared.store)
	shared.search(t, datasetNames)

	alone := &datasetModel{fs: vfs.NewMem()}
	alone.open(t)
	defer alone.store.Close()
	for n := range batches {
		if datasetOf(n) == "audit" {
			alone.sent = n
			alone.send(t, 1)
			settle(t, alone.store)
		}
	}
	must(t, alone.store.Flush())
	got, want := shared.store.Stats(), alone.store.Stats()
	if got.Lines != want.Lines || got.Segments > 2*mergeGain {
		t.Errorf("what is left is %+v, and the dataset by itself takes %+v", got, want)
	}
	t.Logf("%+v beside %+v", got, want)
}

// A removed dataset's horizon rises once and then stands, while the others go on taking lines during the rewrites.
func TestARemovedDatasetLeavesTheDiskHoweverLateItIsRewritten(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		m := &datasetModel{fs: vfs.NewMem(), horizons: map[string]int64{}}
		m.open(t)
		m.send(t, 5)
		must(t, m.store.Flush())
		m.expire("debug", int64(1000+m.sent))
		m.sent = 1100 // Much later, and for another dataset.
		m.send(t, 1)
		if restarts {
			must(t, m.store.Close())
			m.open(t)
		}
		settle(t, m.store)
		if left := m.store.Holdings()[line.DatasetNamed("debug")].Lines; left != 0 {
			t.Errorf("with a restart %v: %d lines are left", restarts, left)
		}
		must(t, m.store.Close())
	}
}

func TestFoldedArrivalsAreTrimmedOnTheirOwnScale(t *testing.T) {
	m, debug := &datasetModel{fs: vfs.NewMem(), horizons: map[string]int64{}}, line.DatasetNamed("debug")
	m.open(t)
	defer m.store.Close()
	m.send(t, 5)
	must(t, m.store.Flush())
	m.sent = 1100 // Much later, and for another dataset.
	m.send(t, 1)
	m.store.SetFoldedRetentions(map[line.Dataset]int64{debug: 5})
	m.expire("debug", 1004)
	settle(t, m.store)
	if left := m.store.Holdings()[debug].Lines; left != int64(inDataset(4).Lines) {
		t.Errorf("%d lines are left", left)
	}
}
