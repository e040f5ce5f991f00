package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/residue"
)

// plainFilters has what each of some deletes' queries means, in code that shares nothing with theirs.
var plainFilters = map[string]func(r *line.Record) bool{
	"*":                                  func(*line.Record) bool { return true },
	"secret1":                            func(r *line.Record) bool { return strings.Contains(fmt.Sprint(*r), "secret1") },
	"*ecret2*":                           func(r *line.Record) bool { return strings.Contains(fmt.Sprint(*r), "secret2") },
	"-paid":                              func(r *line.Record) bool { return !strings.Contains(r.Message, "paid") },
	"paid | logfmt | where pin:=secret3": func(r *line.Record) bool { return r.Message == "paid pin=secret3" },
	byValues:                             func(r *line.Record) bool { return r.Message == "failed" && r.Fields[0].Value != "secret2" },
}

const byValues = "values"

// ruledModel is a store, and the lines that a plain filter leaves.
type ruledModel struct {
	fs      *vfs.Mem
	store   *Store
	set     deletion.Set
	plain   []func(l *line.Line, arrival int64) bool
	lines   []line.Line
	arrival map[line.BatchID]int64
	now     int64
}

// newBatch returns a batch that arrives now, or that arrived at any earlier time and only now reaches the store.
func (m *ruledModel) newBatch(t *rapid.T) *line.Batch {
	records := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) line.Record {
		r, secret := line.Record{Time: rapid.Int64Range(0, 9).Draw(t, "time")}, fmt.Sprint("secret", rapid.IntRange(1, 3).Draw(t, "secret"))
		switch rapid.IntRange(0, 4).Draw(t, "form") {
		case 0:
			r.Message = "paid pin=" + secret
		case 1:
			r.Message, r.Fields = "paid", []line.Field{{Name: "form." + secret}}
		case 2:
			r.Message, r.Fields = "failed", []line.Field{{Name: "pin", Value: secret}}
		case 3:
			r.Message = "paid"
		}
		return r
	}), 1, 5).Draw(t, "records")
	m.now++
	b := newBatch(len(m.arrival), records)
	b.Arrival = m.now - rapid.Int64Range(0, m.now-1).Draw(t, "delay")
	m.arrival[b.ID] = b.Arrival
	for i, r := range records {
		m.lines = append(m.lines, line.Line{ID: line.ID{Batch: b.ID, Index: uint32(i)}, Record: r})
	}
	return b
}

func (m *ruledModel) append(t *rapid.T) {
	_, _, err := m.store.Append(m.newBatch(t))
	must(t, err)
	must(t, m.store.Flush())
}

// copySegment imports a segment from a peer that may not have erased it.
func (m *ruledModel) copySegment(t *rapid.T) {
	peer, end := openManual(t, vfs.NewMem()), m.store.End()
	defer peer.Close()
	for n := range int(end) {
		_, _, err := peer.Append(newBatch(1000+n, []line.Record{{}}))
		must(t, err)
		if n%8 == 7 || n == int(end)-1 {
			must(t, peer.Flush())
		}
	}
	_, _, err := peer.Append(m.newBatch(t))
	must(t, err)
	must(t, peer.Flush())
	if rapid.Bool().Draw(t, "erased") {
		peer.Delete(m.set[:rapid.IntRange(0, len(m.set)).Draw(t, "known")])
		for worked := true; worked; {
			worked, err = peer.eraseStep()
			must(t, err)
		}
	}
	info, _ := peer.SegmentAfter(end)
	must(t, copySegment(t, peer, m.store, info, false))
}

// delete lists any part of the lines that match, as a search that cannot see the others would.
func (m *ruledModel) delete(t *rapid.T) {
	q := rapid.SampledFrom(slices.Sorted(maps.Keys(plainFilters))).Draw(t, "query")
	m.now++
	scope := deletion.Scope{Before: m.now, From: rapid.Int64Range(0, 5).Draw(t, "from"), To: rapid.Int64Range(5, 10).Draw(t, "to")}
	takes := func(l *line.Line, arrival int64) bool {
		return arrival < scope.Before && scope.From <= l.Time && l.Time < scope.To && plainFilters[q](&l.Record)
	}
	var listed []line.Key
	for _, l := range m.lines {
		if takes(&l, m.arrival[l.ID.Batch]) && rapid.Bool().Draw(t, "listed") {
			listed = append(listed, l.Key())
		}
	}
	rule := deletion.Rule{Scope: scope, Filter: deletion.Filter{Query: syntax.MustParse(q)}}
	if q == byValues {
		rule.Filter = deletion.OfValues("pin", []string{"secret1", "secret", "secret3"})
	}
	r, err := deletion.New(rule, listed, nil)
	must(t, err)
	if rapid.IntRange(0, 3).Draw(t, "only a list") == 0 {
		r, err = deletion.NewPart(m.now, deletion.Note{}, listed)
		must(t, err)
		takes = func(l *line.Line, _ int64) bool { return slices.Contains(listed, l.Key()) }
	}
	m.set, m.plain = append(m.set, r), append(m.plain, takes)
	m.store.Delete(m.set)
}

// fold puts a volume, whose bytes are not in memory, in the place of some records.
func (m *ruledModel) fold(t *rapid.T) {
	if len(m.set) == 0 {
		t.Skip()
	}
	first := rapid.IntRange(0, len(m.set)-1).Draw(t, "first")
	end := rapid.IntRange(first+1, len(m.set)).Draw(t, "end")
	var members []deletion.Member
	for _, r := range m.set[first:end] {
		members = append(members, deletion.Member{At: rapid.Int64Range(0, 9).Draw(t, "at"), Record: r})
	}
	whole, err := deletion.NewVolume(members)
	must(t, err)
	volume, err := whole.Shelved(func() (*deletion.Record, error) { return whole, nil }).Unlock(nil)
	must(t, err)
	m.set = slices.Concat(m.set[:first], deletion.Set{volume}, m.set[end:])
	m.store.Delete(m.set)
}

// restart may take a batch before the records of the deletes are back.
func (m *ruledModel) restart(t *rapid.T) {
	_, err := m.store.Sync()
	must(t, err)
	m.fs = m.fs.Crash(nil)
	_ = m.store.Close() // It is on the old disk.
	m.store = openManual(t, m.fs)
	if rapid.Bool().Draw(t, "early") {
		m.append(t)
	}
	m.store.Delete(m.set)
}

func (m *ruledModel) left() []line.Line {
	return slices.DeleteFunc(slices.Clone(m.lines), func(l line.Line) bool {
		return slices.ContainsFunc(m.plain, func(takes func(*line.Line, int64) bool) bool { return takes(&l, m.arrival[l.ID.Batch]) })
	})
}

func (m *ruledModel) check(t *rapid.T) {
	left := m.left()
	slices.SortFunc(left, func(a, b line.Line) int { return a.Key().Compare(b.Key()) })
	var want, wantNames []string
	for _, l := range left {
		want = append(want, show(l.Key(), &l.Record))
		for _, f := range l.Fields {
			wantNames = append(wantNames, f.Name)
		}
	}
	n, err := m.store.Snapshot()
	must(t, err)
	defer n.Release()
	got, err := scan(n, syntax.MustParse("*"), everything, false)
	must(t, err)
	counted, err := countAll(n)
	must(t, err)
	if !slices.Equal(got, want) || counted != int64(len(want)) {
		t.Fatalf("a count has %d lines, and a scan\n%q, want\n%q", counted, got, want)
	}
	names := nameset.New(100, "")
	runCounter(t, n.Fields(0, 10, nil, names))
	if got, _ := names.List(); !slices.Equal(got, slices.Compact(slices.Sorted(slices.Values(wantNames)))) {
		t.Fatalf("the names are %q, want %q", got, wantNames)
	}
}

// checkDisk requires the erasure to end, and no file to have a secret of which every line was deleted.
func (m *ruledModel) checkDisk(t *rapid.T) {
	settle(t, m.store)
	if m.store.Erased() != len(m.plain) {
		t.Fatalf("the erasure has not ended")
	}
	for _, secret := range []string{"secret1", "secret2", "secret3"} {
		found, err := residue.Find(m.fs, m.fs.Paths(), secret)
		must(t, err)
		if len(found) > 0 && !strings.Contains(fmt.Sprint(m.left()), secret) {
			t.Fatalf("%s is left in %v", secret, found)
		}
	}
}

func TestNoLineShowsThatArrivedBeforeItsDelete(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &ruledModel{fs: vfs.NewMem(), arrival: map[line.BatchID]int64{}}
		m.store = openManual(t, m.fs)
		defer func() { _ = m.store.Close() }() // Nothing is checked after it.
		t.Repeat(map[string]func(*rapid.T){
			"": m.check, "append": m.append, "copy a segment": m.copySegment, "delete": m.delete, "fold": m.fold, "restart": m.restart, "settle": m.checkDisk,
			"append to memory": func(t *rapid.T) {
				settle(t, m.store)
				_, _, err := m.store.Append(m.newBatch(t))
				must(t, err)
			},
			"step": func(t *rapid.T) {
				_, err := m.store.Step()
				must(t, err)
			},
		})
	})
}

func TestAFinishedRuleIsNotRunAgainAfterAStart(t *testing.T) {
	fs := vfs.NewMem()
	s := openManual(t, fs)
	fill(t, s, 0, 20)
	r, err := deletion.New(deletion.Rule{Scope: deletion.Scope{Before: 5000, To: 5000}, Filter: deletion.Filter{Query: syntax.MustParse(doomed)}}, nil, nil)
	must(t, err)
	s.Delete(deletion.Set{r})
	checkErased(t, s, fs)
	must(t, s.Close())
	s = openManual(t, fs)
	defer s.Close()
	s.Delete(deletion.Set{r})
	if s.unerased(20)[0].Rule() != nil || s.unerased(21)[0].Rule() == nil {
		t.Errorf("the progress is %v", s.progress)
	}
	checkHidden(t, s, 20, "-"+doomed)
}

func countAll(n *Snapshot) (lines int64, err error) {
	counts := new(segment.Counts)
	counter := n.Count(segment.NewPlan(syntax.MustParse("*").Plan), line.MinKey.Time, line.MaxKey.Time, counts)
	defer counter.Close()
	for done := false; !done && err == nil; {
		done, err = counter.Next()
	}
	for _, inBucket := range counts.Buckets {
		lines += int64(inBucket)
	}
	return lines, err
}

func TestAVolumeIsOpenedOnlyForLinesThatItMayStillTake(t *testing.T) {
	scope := deletion.Scope{Before: testBatch(29).Arrival + 1, To: math.MaxInt64}
	rule, err := deletion.New(deletion.Rule{Scope: scope, Filter: deletion.Filter{Query: syntax.MustParse("failed")}}, nil, nil)
	must(t, err)
	whole, err := deletion.NewVolume([]deletion.Member{{At: scope.Before, Record: rule}})
	must(t, err)
	whole, err = whole.Unlock(nil)
	must(t, err)
	away := whole.Shelved(func() (*deletion.Record, error) { return nil, errors.New("the disk has failed") })
	count := func(s *Store) (int64, error) {
		n, err := s.Snapshot()
		must(t, err)
		defer n.Release()
		return countAll(n)
	}

	fs := vfs.NewMem()
	peer := openManual(t, fs)
	fill(t, peer, 0, 30)
	must(t, peer.Flush())
	peer.Delete(deletion.Set{away})
	if _, err := count(peer); !errors.Is(err, deletion.ErrUnavailable) || peer.Damage() != nil {
		t.Fatalf("without the volume, a count gives %v, and the damage %v", err, peer.Damage())
	}
	must(t, peer.Close())
	peer = openManual(t, fs)
	peer.Delete(deletion.Set{whole})
	settle(t, peer)
	want, err := count(peer)
	must(t, errors.Join(err, peer.Close()))

	// Neither a start, nor a rebuild, nor a new batch needs it again.
	peer, rebuilt := openManual(t, fs), openManual(t, vfs.NewMem())
	peer.Delete(deletion.Set{away})
	rebuilt.Delete(deletion.Set{away})
	for info, more := peer.SegmentAfter(0); more; info, more = peer.SegmentAfter(info.Last) {
		must(t, copySegment(t, peer, rebuilt, info, false))
	}
	for _, s := range []*Store{peer, rebuilt} {
		fill(t, s, 30, 31)
		settle(t, s)
		if got, err := count(s); got != want+int64(testBatch(30).Lines) || err != nil || s.Erased() != 1 {
			t.Errorf("a count gives %d, %v", got, err)
		}
	}
}
