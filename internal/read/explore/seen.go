package explore

// seenBatches is how many of the batches last shown a connection is sure to
// recognise. It holds up to twice that many, in about 300 KB.
const seenBatches = 8192

// seen remembers the batches that one connection of a tail has shown. Positions
// in the logs cannot do that for a batch that retention has deleted, and that a
// late retry has then saved again. The zero value is empty.
type seen struct {
	newer, older map[uint64]struct{}
}

// add remembers a batch's tag, and reports whether the tag is new.
func (s *seen) add(tag uint64) bool {
	had := s.has(tag)
	if s.newer == nil || len(s.newer) >= seenBatches {
		s.newer, s.older = map[uint64]struct{}{}, s.newer
	}
	s.newer[tag] = struct{}{}
	return !had
}

func (s *seen) has(tag uint64) bool {
	_, inNewer := s.newer[tag]
	_, inOlder := s.older[tag]
	return inNewer || inOlder
}
