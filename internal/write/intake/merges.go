package intake

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const (
	// mergeTime is how long a merge is kept, and mergeGeneration how many words of memory each of two generations may take.
	mergeTime       = time.Hour
	mergeGeneration = 1 << 20
	mergeWords      = 24 // beside its indexes
)

// merge says that some documents of a chunk were saved as an earlier request's, so that the chunk was written without them.
// Every gateway is told before the rest is written. So a retry of the chunk is the same batches, even if its first gateway has died.
type merge struct {
	digest  [32]byte
	without []int
	// at is the cluster's time, and losses is lossesOf its map, just before those documents were saved.
	at     int64
	losses uint64
	// change is the last of the rules or datasets by then.
	change settings.Revision
}

// Walk implements pb.Walker.
func (m *merge) Walk(c *pb.Codec) {
	pb.Array(c, 1, m.digest[:])
	pb.Uints(c, 2, &m.without)
	pb.Int(c, 3, &m.at)
	pb.Uint(c, 4, &m.losses)
	pb.Struct(c, 5, &m.change)
}

// lossesOf returns a number that changes with each accepted loss.
func lossesOf(layout *shardmap.Map) (sum uint64) {
	for i := range layout.Shards {
		sum += uint64(layout.Shards[i].Doubted)
	}
	return sum
}

// holds reports whether the documents can be acknowledged again with no write. They cannot if they may have been lost,
// if other settings may keep more of them, or if a replica would no longer let its copy stand for a new one.
func (m *merge) holds(layout *shardmap.Map, now int64) bool {
	age := time.Duration(now - m.at)
	return m.losses == lossesOf(layout) && m.change == layout.Settings.LastIntakeChange() && age < mergeTime && layout.IsWithinEveryGrace(age+unconfirmedTime)
}

// merges holds the latest merge of each chunk.
type merges struct {
	mu       sync.Mutex
	byDigest generations[[32]byte, merge]
}

func (ms *merges) put(m merge) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	ms.byDigest.age(mergeGeneration, mergeTime)
	ms.byDigest.newer()[m.digest] = m
	ms.byDigest.count += mergeWords + len(m.without)
}

func (ms *merges) get(digest [32]byte) (merge, bool) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	return ms.byDigest.get(digest)
}
