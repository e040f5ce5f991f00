package segment

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// NameCache remembers the first field names of a few runs of segments. Every page asks for
// those of much the same range, and a segment's names change only every half minute of it.
// It is safe for concurrent use, and the zero value is ready to use.
type NameCache struct {
	mu sync.Mutex
	// lists has the most recently used first.
	lists []*nameList
	runs  runNames
}

// So many lists serve different ranges and roles at once. Each has up to as many bytes again in its latest.
const maxNameLists, maxNameListBytes = 32, 4 * nameset.MaxBytes

// nameList is immutable, but for latest.
type nameList struct {
	nameKey
	names     []string
	truncated bool
	// latest adds the names of the memory tables, as the last search found those. It holds until the next batch comes.
	latest atomic.Pointer[wholeNames]
}

type wholeNames struct {
	tables    []snapshotID
	names     []string
	truncated bool
}

// snapshotID names a snapshot of a memory table.
type snapshotID struct {
	id   table.ID
	last line.Pos
}

type nameKey struct {
	segments []table.ID
	span     table.Span
	visible  Visible
	limit    int
}

func (k *nameKey) equal(other *nameKey) bool {
	return k.span == other.span && k.visible.equal(other.visible) && k.limit == other.limit && slices.Equal(k.segments, other.segments)
}

func (c *NameCache) get(key *nameKey) *nameList {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := slices.IndexFunc(c.lists, func(l *nameList) bool { return l.equal(key) })
	if at < 0 {
		return nil
	}
	found := c.lists[at]
	c.lists = slices.Insert(slices.Delete(c.lists, at, at+1), 0, found)
	return found
}

func (c *NameCache) put(l *nameList) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lists = slices.Insert(c.lists[:min(len(c.lists), maxNameLists-1)], 0, l)
	bytes := l.bytes()
	for i, earlier := range c.lists[1:] {
		bytes += earlier.bytes()
		if bytes > maxNameListBytes {
			c.lists = slices.Delete(c.lists, 1+i, len(c.lists))
			break
		}
	}
}

// Fields is u.Fields, but takes the names of the segments from the cache if it can.
func (c *NameCache) Fields(u Union, from, to int64, visible Visible, pause query.Pause, names *nameset.Set) Counter {
	if from >= to || names.HasPrefix() {
		return u.Fields(from, to, visible, pause, names)
	}
	key := nameKey{span: table.NameSpan(table.Span{First: from, Last: to - 1}), visible: visible, limit: names.Limit()}
	var sealed, others []int
	for i, s := range u.Sources {
		if file, ok := s.(segment); ok {
			sealed, key.segments = append(sealed, i), append(key.segments, file.table.ID())
		} else {
			others = append(others, i)
		}
	}
	if len(sealed) == 0 {
		return u.Fields(from, to, visible, pause, names)
	}
	own, found := names.Blank(), c.get(&key)
	if found == nil {
		keep := keepNames(key, own, names, c.put)
		return &inTurn{c.runs.fields(u.part(sealed), key, pause, own), keep, key.fields(u.part(others), pause, names)}
	}
	tables, inMemory := u.snapshotsAt(others)
	if whole := found.latest.Load(); whole != nil && inMemory && slices.Equal(whole.tables, tables) {
		names.Adopt(whole.names, whole.truncated)
		return oneStep(func() error { return nil })
	}
	own.Adopt(found.names, found.truncated)
	keep := oneStep(func() error {
		whole := &wholeNames{tables: tables}
		whole.names, whole.truncated = own.List()
		if inMemory {
			found.latest.Store(whole)
		}
		names.Adopt(whole.names, whole.truncated)
		return nil
	})
	return &inTurn{key.fields(u.part(others), pause, own), keep}
}

// fields lists the names in all of the key's span. Another range with this key may reach further into the half minutes at its ends.
func (k *nameKey) fields(u Union, pause query.Pause, names *nameset.Set) Counter {
	return u.Fields(k.span.First, max(k.span.Last, k.span.Last+1), k.visible, pause, names)
}

// keepNames returns the step that gives put the names which have been found, and adds those to all.
func keepNames(key nameKey, found, all *nameset.Set, put func(*nameList)) oneStep {
	return func() error {
		list := &nameList{nameKey: key}
		list.names, list.truncated = found.List()
		put(list)
		all.Adopt(list.names, list.truncated)
		return nil
	}
}

// snapshotsAt names the sources with these indexes, if they are all memory tables.
func (u Union) snapshotsAt(indexes []int) (tables []snapshotID, inMemory bool) {
	for _, i := range indexes {
		s, ok := u.Sources[i].(source)
		if !ok {
			return nil, false
		}
		tables = append(tables, snapshotID{s.table.ID(), s.Info().Last})
	}
	return tables, true
}

// part returns the Union of the sources with these indexes.
func (u Union) part(indexes []int) Union {
	part := Union{Scheduler: u.Scheduler, Failed: func(source int, err error) error { return u.failed(indexes[source], err) }}
	for _, i := range indexes {
		part.Sources = append(part.Sources, u.Sources[i])
	}
	return part
}

// inTurn runs one Counter after another.
type inTurn []Counter

func (t *inTurn) Next() (done bool, err error) {
	done, err = (*t)[0].Next()
	if !done || err != nil || len(*t) == 1 {
		return done, err
	}
	(*t)[0].Close()
	*t = (*t)[1:]
	return false, nil
}

func (t *inTurn) Close() {
	for _, c := range *t {
		c.Close()
	}
}
