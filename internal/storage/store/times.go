package store

import "github.com/shardlight/shardlight/internal/model/line"

// BatchTimes visits the earliest timestamp of each batch past a position, if that timestamp is from
// or later. It reads only the tables that reach so far, and returns the end of the log.
func (s *Store) BatchTimes(past line.Pos, from int64, visit func(minTime int64)) (end line.Pos, err error) {
	const listedAtOnce = 4096
	n, err := s.Snapshot()
	if err != nil {
		return 0, err
	}
	defer n.Release()
	for i := range n.parts() {
		info := n.part(i).Info()
		for after := max(past, info.First-1); after < info.Last && info.MaxTime >= from; {
			entries, upTo, err := n.Refs(after, int(min(info.Last-after, listedAtOnce)))
			if err != nil {
				return 0, err
			}
			for _, e := range entries {
				if e.MinTime >= from {
					visit(e.MinTime)
				}
			}
			after = upTo
		}
	}
	return n.End(), nil
}
