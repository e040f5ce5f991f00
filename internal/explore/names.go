package explore

import (
	"maps"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment"
	"github.com/shardlight/shardlight/internal/store"
)

// maxNameBytes bounds a list of names: 10,000 of the usual length fit.
const maxNameBytes = 256 << 10

// nameSet keeps the first names in sorted order, in bounded memory.
type nameSet struct {
	limit     int
	names     map[string]struct{}
	bytes     int
	truncated bool
}

func newNameSet(limit int) *nameSet { return &nameSet{limit: limit, names: map[string]struct{}{}} }

func (s *nameSet) add(name string) {
	if _, known := s.names[name]; known {
		return
	}
	s.names[strings.Clone(name)] = struct{}{}
	if s.bytes += len(name); len(s.names) > 2*s.limit || s.bytes > 2*maxNameBytes {
		s.sorted()
	}
}

// sorted drops the names past the limits, and returns the rest.
func (s *nameSet) sorted() []string {
	all := slices.Sorted(maps.Keys(s.names))
	kept := make([]string, 0, min(len(all), s.limit))
	s.bytes = 0
	for _, name := range all {
		if len(kept) < s.limit && s.bytes+len(name) <= maxNameBytes {
			kept, s.bytes = append(kept, name), s.bytes+len(name)
		} else {
			delete(s.names, name)
			s.truncated = true
		}
	}
	return kept
}

// fieldsJob lists one replica's field names.
type fieldsJob struct {
	segment.Counter
	names *nameSet
}

func newFieldsJob(m *msg.ListFields, snapshot *store.Snapshot) *fieldsJob {
	names, prefix := newNameSet(m.Limit), query.Fold(m.Prefix)
	return &fieldsJob{names: names, Counter: snapshot.Fields(m.From, m.To, func(name string) {
		if prefix == "" || strings.HasPrefix(query.Fold(name), prefix) {
			names.add(name)
		}
	})}
}

func (j *fieldsJob) Step() (msg.Reply, error) {
	if done, err := j.Next(); !done {
		return nil, err
	}
	names := j.names.sorted()
	return &msg.FieldNames{Names: names, Truncated: j.names.truncated}, nil
}
