package explore

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
)

// knownNames has the lists of names that each shard last sent a gateway. A shard says only how
// its list differs from one of those. From 600 shards, a thousand names each would be 15 MB for every page.
// It is safe for concurrent use, and the zero value is ready to use.
type knownNames struct {
	mu sync.Mutex
	// byShard has the latest list first. Neither a slice of lists nor a list ever changes.
	byShard map[line.ShardID][]*nameList
}

const (
	// listsPerShard serves pages with two different ranges at once.
	listsPerShard = 2
	// maxKnownBytes is shared evenly by all the lists.
	maxKnownBytes = 64 << 20
)

type nameList struct {
	digest    uint64
	names     []string
	truncated bool
}

func newNameList(names []string, truncated bool) *nameList {
	return &nameList{digestOf(names, truncated), names, truncated}
}

func (l *nameList) bytes() int {
	const stringBytes = 16
	bytes := 0
	for _, name := range l.names {
		bytes += stringBytes + len(name)
	}
	return bytes
}

// digestOf returns a hash of a list of names.
func digestOf(names []string, truncated bool) uint64 {
	var digest uint64
	if truncated {
		digest = 1
	}
	for _, name := range names {
		digest = xxh3.HashStringSeed(name, digest)
	}
	return digest
}

func (k *knownNames) of(shard line.ShardID) []*nameList {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.byShard[shard]
}

// remember keeps the list that one of so many shards has sent, unless it is too large.
func (k *knownNames) remember(shard line.ShardID, shards int, list *nameList) {
	if list.bytes() > maxKnownBytes/(listsPerShard*shards) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byShard == nil {
		k.byShard = map[line.ShardID][]*nameList{}
	}
	lists := k.byShard[shard]
	if !slices.ContainsFunc(lists, func(l *nameList) bool { return l.digest == list.digest }) {
		k.byShard[shard] = append([]*nameList{list}, lists[:min(len(lists), listsPerShard-1)]...)
	}
}
