package cold

import (
	"context"
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/idindex"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// maxLookups are remembered for a shard, since a search's parts and rounds all ask for the same. At that many, all are forgotten.
const maxLookups = 4096

type lookupKey struct {
	index string
	key   uint64
}

// lookup is one read of an index. Its results may be read once it has ended.
type lookup struct {
	*segment.Download
	// segments may have the key. They are all of the index's if it cannot tell.
	segments []string
}

// Narrow returns those of a catalog's segments that may have one of some keys. It may return a Download.
func (s *Shard) Narrow(c *Catalog, segments []*catalog.Segment, keys []uint64) ([]*catalog.Segment, error) {
	needed := map[*catalog.Index]bool{}
	var lookups []*lookup
	for _, about := range segments {
		if x := about.Index(); x != nil && !needed[x] {
			needed[x] = true
			for _, key := range keys {
				lookups = append(lookups, s.lookUp(c, x, key))
			}
		}
	}
	mayHave := map[string]bool{}
	for _, l := range lookups {
		if underWay(l.Download) || l.Err != nil {
			return nil, l.Download
		}
		for _, name := range l.segments {
			mayHave[name] = true
		}
	}
	s.mu.Lock()
	if len(s.lookups) > maxLookups {
		clear(s.lookups)
	}
	s.mu.Unlock()
	return slices.DeleteFunc(segments, func(about *catalog.Segment) bool { return about.Index() != nil && !mayHave[about.Name] }), nil
}

func (s *Shard) lookUp(c *Catalog, x *catalog.Index, key uint64) *lookup {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.lookups[lookupKey{x.Name, key}]
	if l == nil || !underWay(l.Download) && l.Err != nil {
		l = new(lookup)
		l.Download = start(s.ctx, func(ctx context.Context) (err error) {
			l.segments, err = s.readIndex(ctx, c, x, key)
			return err
		})
		s.lookups[lookupKey{x.Name, key}] = l
	}
	return l
}

func (s *Shard) readIndex(ctx context.Context, c *Catalog, x *catalog.Index, key uint64) (names []string, err error) {
	numbers, err := request(ctx, s.cache, min(idindex.PageBytes, x.Bytes), func(ctx context.Context) ([]int, error) {
		page, err := c.ReadPages(ctx, x, x.Layout().PageOf(key), 1)
		if err != nil {
			return nil, err
		}
		return x.Layout().Find(key, page)
	})
	if catalog.IsDamage(err) {
		latest, err := s.latest()
		if err != nil {
			return nil, err
		} else if !slices.ContainsFunc(latest.Indexes, func(listed *catalog.Index) bool { return listed.Name == x.Name }) {
			return nil, &Error{Err: ErrOutOfDate}
		}
	} else if err != nil && !errors.Is(err, idindex.ErrDamaged) {
		return nil, &Error{Err: err}
	}
	if err != nil || slices.Contains(numbers, idindex.AnySegment) {
		return x.Segments, nil // Each has a filter of its own.
	}
	for _, number := range numbers {
		names = append(names, x.Segments[number])
	}
	return names, nil
}
