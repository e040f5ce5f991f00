package intern

import (
	"slices"
	"sync"
)

// maxSpareBytes bounds the mapped memory that a process keeps for reuse. That is all that a seal
// needs, and the lists that a merge takes for one column after another. Clearing a page again takes
// about a tenth of the time that getting a new one from the system does.
const maxSpareBytes = 48 << 20

// A list of under leastSpareBytes is never kept. Only tests map those, to find a use after Free.
const leastSpareBytes = 64 << 10

var spares spareMemory

// spareMemory is mappings that no Arena has, with any contents.
type spareMemory struct {
	mu sync.Mutex
	// mapped has the oldest first.
	mapped [][]byte
	bytes  int
}

// take returns the smallest mapping of at least the size, unless that has twice as much, or else nil.
func (s *spareMemory) take(size int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	best, bestSize := -1, 2*size
	for i, memory := range s.mapped {
		if size <= len(memory) && len(memory) <= bestSize {
			best, bestSize = i, len(memory)
		}
	}
	if best < 0 {
		return nil
	}
	return s.remove(best)
}

func (s *spareMemory) remove(i int) []byte {
	memory := s.mapped[i]
	s.mapped, s.bytes = slices.Delete(s.mapped, i, i+1), s.bytes-len(memory)
	return memory
}

// put offers a mapping. It returns those that there is no room for, which the caller must unmap.
func (s *spareMemory) put(memory []byte) (unwanted [][]byte) {
	if len(memory) < leastSpareBytes || len(memory) > maxSpareBytes/2 {
		return [][]byte{memory}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mapped, s.bytes = append(s.mapped, memory), s.bytes+len(memory)
	for s.bytes > maxSpareBytes {
		unwanted = append(unwanted, s.remove(0))
	}
	return unwanted
}
