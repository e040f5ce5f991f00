package explore

import (
	"fmt"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Where field names hold IDs, a shard's list changes with nearly every batch, but by only a few names.
// So a node keeps the lists that it has sent, and sends the changes. See journal/searching/first-round-bytes.md.
//
// maxSentBytes holds about 200 lists of a thousand names, and maxSentLists bounds the search for one.
const maxSentBytes, maxSentLists = 8 << 20, 1024

// namesSent serves all of the process's stores.
var namesSent sentNames

// sentNames has the lists that a node sent last. It only saves bytes, and is safe for concurrent use.
type sentNames struct {
	mu    sync.Mutex
	lists []*nameList // the oldest first
	bytes int
}

// reply gives a list in the fewest names, to an asker that has the lists with some digests.
func (s *sentNames) reply(list *nameList, known []uint64) *msg.FieldNames {
	if at := slices.Index(known, list.digest); at >= 0 {
		return &msg.FieldNames{Base: at + 1, Truncated: list.truncated}
	}
	best := &msg.FieldNames{Names: list.names, Truncated: list.truncated}
	s.mu.Lock()
	defer s.mu.Unlock()
	for at, digest := range known {
		base := s.find(digest)
		if base == nil {
			continue
		}
		added, dropped := changesBetween(base.names, list.names)
		if len(added) < len(best.Names) {
			best.Base, best.Names, best.Dropped = at+1, added, dropped
		}
	}
	s.keep(list)
	return best
}

func (s *sentNames) find(digest uint64) *nameList {
	for _, list := range slices.Backward(s.lists) {
		if list.digest == digest {
			return list
		}
	}
	return nil
}

func (s *sentNames) keep(list *nameList) {
	if s.find(list.digest) != nil {
		return
	}
	s.lists, s.bytes = append(s.lists, list), s.bytes+list.bytes()
	for s.bytes > maxSentBytes || len(s.lists) > maxSentLists {
		s.bytes -= s.lists[0].bytes()
		s.lists = slices.Delete(s.lists, 0, 1)
	}
}

// changesBetween compares two sorted lists. dropped has places in the first.
func changesBetween(base, names []string) (added []string, dropped []int) {
	for place, old := range base {
		for len(names) > 0 && names[0] < old {
			added, names = append(added, names[0]), names[1:]
		}
		if len(names) > 0 && names[0] == old {
			names = names[1:]
		} else {
			dropped = append(dropped, place)
		}
	}
	return append(added, names...), dropped
}

// listIn returns the list that a reply stands for. If that is one of those offered, it is not copied.
func listIn(m *msg.FieldNames, offered []*nameList) (*nameList, error) {
	if m.Base == 0 {
		return newNameList(m.Names, m.Truncated), nil
	}
	if m.Base < 0 || m.Base > len(offered) {
		return nil, fmt.Errorf("a shard's field names refer to list %d of %d", m.Base, len(offered))
	}
	base, added, dropped := offered[m.Base-1], m.Names, m.Dropped
	if len(added)+len(dropped) == 0 && m.Truncated == base.truncated {
		return base, nil
	}
	names := make([]string, 0, len(base.names)+len(added))
	for place, old := range base.names {
		for len(added) > 0 && added[0] < old {
			names, added = append(names, added[0]), added[1:]
		}
		if len(dropped) > 0 && dropped[0] == place {
			dropped = dropped[1:]
		} else {
			names = append(names, old)
		}
	}
	if len(dropped) > 0 {
		return nil, fmt.Errorf("a shard drops field name %d of %d out of turn", dropped[0], len(base.names))
	}
	return newNameList(append(names, added...), m.Truncated), nil
}
