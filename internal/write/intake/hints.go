package intake

import (
	"encoding/binary"
	"sync"
)

// A generation of hints closes at either limit. Two are kept, in about 10 MB.
const (
	hintGeneration     = 200_000
	hintGenerationTime = unconfirmedTime
)

// hints holds a short hash of each request and document that has been refused lately. A hint only says that
// the other gateways are worth asking, so a wrong one costs a round trip.
type hints struct {
	mu   sync.Mutex
	seen generations[uint64, struct{}]
}

func hintOf(hash []byte) uint64 { return binary.BigEndian.Uint64(hash) }

func (h *hints) add(added []uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, hint := range added {
		h.seen.age(hintGeneration, hintGenerationTime)
		h.seen.newer()[hint] = struct{}{}
	}
}

func (h *hints) isEmpty() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.seen.age(hintGeneration, hintGenerationTime)
	return h.seen.isEmpty()
}

func (h *hints) has(hint uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	_, found := h.seen.get(hint)
	return found
}
