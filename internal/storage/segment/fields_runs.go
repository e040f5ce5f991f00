package segment

import (
	"sync"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// runNames remembers the field names of runs of neighbouring segments, for ranges of hours or days.
// Such a range has mostly moved since it was last listed, but only the runs at its ends then differ.
// It is safe for concurrent use, and the zero value is ready to use.
type runNames struct {
	mu sync.Mutex
	// lists has each run's names, by its first and last segments.
	lists map[[2]table.ID]*nameList
	bytes int
	// hidden is that of every list. Lists from before a delete are of no use, and each would keep its own in memory.
	hidden *Hidden
}

const (
	meanRunSegments = 32
	// maxRunNameBytes holds 1,000 names for each run of 14 days of a busy shard.
	maxRunNameBytes = 6 << 20
)

// nameRun stands for its segments as one source of a Union.
type nameRun struct {
	Source
	segments Union
	key      nameKey
}

// runsOf divides segments, which the key describes. Each decides by itself whether it ends a run, so other ranges get the same runs.
func runsOf(segments Union, key nameKey) (runs []Source) {
	const golden = 0x9e3779b97f4a7c15
	var indexes []int
	own := key
	for i, s := range segments.Sources {
		span := s.Info().Spans.Tighten(key.span)
		if indexes == nil {
			own.span, own.segments = span, nil
		}
		own.span = table.Span{First: min(own.span.First, span.First), Last: max(own.span.Last, span.Last)}
		indexes, own.segments = append(indexes, i), append(own.segments, key.segments[i])
		if uint64(s.Info().First)*golden>>40%meanRunSegments == 0 || i == len(segments.Sources)-1 {
			runs, indexes = append(runs, &nameRun{segments: segments.part(indexes), key: own}), nil
		}
	}
	return runs
}

// fields lists the names of segments, which the key describes.
func (c *runNames) fields(segments Union, key nameKey, pause query.Pause, names *nameset.Set) Counter {
	if len(segments.Sources) < longSources {
		return key.fields(segments, pause, names)
	}
	list := func(run *nameRun, through Union, pause query.Pause, names *nameset.Set) Counter {
		if found := c.get(&run.key); found != nil {
			return oneStep(func() error {
				names.Adopt(found.names, found.truncated)
				return nil
			})
		}
		own := names.Blank()
		return &inTurn{key.fields(through, pause, own), keepNames(run.key, own, names, c.put)}
	}
	begin := func(s Source) Counter { return list(s.(*nameRun), s.(*nameRun).segments, pause, names) }
	runs := Union{Sources: runsOf(segments, key), Scheduler: segments.Scheduler}
	return runs.each(nil, begin, func(s Source, w Worker) (func(), bool) {
		run, own := s.(*nameRun), names.Blank()
		var helped Union
		for _, s := range run.segments.Sources {
			helped.Sources = append(helped.Sources, onWorker(s, w))
		}
		return func() { names.AddList(own.List()) }, runToEnd(list(run, helped, w.Pause, own), func() bool { return true })
	})
}

func (k *nameKey) ends() [2]table.ID {
	return [2]table.ID{k.segments[0], k.segments[len(k.segments)-1]}
}

func (l *nameList) bytes() int {
	const listBytes, stringBytes, idBytes = 256, 16, 8
	bytes := listBytes + idBytes*cap(l.segments)
	for _, name := range l.names {
		bytes += stringBytes + len(name)
	}
	return bytes
}

func (c *runNames) get(key *nameKey) *nameList {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.lists[key.ends()]; l != nil && l.equal(key) {
		return l
	}
	return nil
}

// put makes room by dropping any others. To drop the least recently used would leave nothing for a range that has too many.
func (c *runNames) put(l *nameList) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lists == nil || c.hidden != l.visible.Hidden {
		c.lists, c.bytes, c.hidden = map[[2]table.ID]*nameList{}, 0, l.visible.Hidden
	}
	c.drop(l.ends())
	c.bytes += l.bytes()
	for ends := range c.lists {
		if c.bytes <= maxRunNameBytes {
			break
		}
		c.drop(ends)
	}
	c.lists[l.ends()] = l
}

func (c *runNames) drop(ends [2]table.ID) {
	if l := c.lists[ends]; l != nil {
		c.bytes -= l.bytes()
		delete(c.lists, ends)
	}
}
