package sum

import (
	"crypto/rand"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/rank"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Every shard sees most of the hosts, and spelling them all would take 34 MB a page. So a gateway lists the values
// that it has been sent, in a dictionary, and passes that on with later requests, a part at a time. A node packs the counts
// of the values that it has been given, and spells any others as usual. No answer depends on how much either side knows.
// Once both know it all, a list is the true top of all values, in one round. See journal/searching/first-round-bytes.md.
const (
	maxDictionaries = 16
	// The shards' requests share teachBytes for new values, and their replies share packedBytes, or take maxShardPackedBytes each if that is less.
	// Like reachBytes, the latter is seldom approached, and is not reserved.
	teachBytes, packedBytes, maxShardPackedBytes = 4 << 20, 24 << 20, 64 << 10
	// maxDictionaryValueBytes leaves room for two values in a request to each of 2,000 shards.
	maxDictionaryValueBytes = 1 << 10
	// A dictionary that overflows is not used. It is replaced once it is relearnAfter old, which sheds the values that have gone.
	relearnAfter = 10 * time.Minute
	// A shard takes the lines of about 8 hosts, so a dictionary has room for valuesPerShard, of meanValueBytes each.
	valuesPerShard, meanValueBytes = 32, 32
)

// dictionaries has one for each of the fields that were listed last, the latest first. It is safe for concurrent use.
type dictionaries struct {
	mu     sync.Mutex
	latest []*dictionary
	// large is set once the nodes take more than msg.SmallDictionaryValues.
	large atomic.Bool
}

type dictionary struct {
	id    uint64
	field string
	// deletions is how many there had been when it began. No deleted value should be passed around.
	deletions int
	began     scatter.Time
	maxValues int
	// taught has how many values each shard's last replica said that it has.
	taught []atomic.Int32

	mu       sync.Mutex
	values   []string // only appended to
	has      map[string]bool
	bytes    int
	overflow bool
}

// open returns nil if the field has too many values.
func (ds *dictionaries) open(field string, shards, deletions int, now scatter.Time) *dictionaryUse {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	var d *dictionary
	ds.latest = slices.DeleteFunc(ds.latest, func(old *dictionary) bool {
		outdated := old.deletions < deletions || len(old.taught) < shards || now-old.began > relearnAfter && old.use(shards) == nil
		if old.field == field && !outdated {
			d = old
		}
		return old.field == field || outdated
	})
	if d == nil {
		var id [8]byte
		_, _ = rand.Read(id[:]) // It never fails.
		d = &dictionary{
			id: binary.LittleEndian.Uint64(id[:]) | 1<<63, field: field, deletions: deletions, began: now,
			taught: make([]atomic.Int32, shards), has: map[string]bool{}, maxValues: msg.SmallDictionaryValues,
		}
		if ds.large.Load() {
			d.maxValues = min(max(shards*valuesPerShard, msg.SmallDictionaryValues), msg.MaxDictionaryValues)
		}
	}
	ds.latest = slices.Insert(ds.latest[:min(len(ds.latest), maxDictionaries-1)], 0, d)
	return d.use(shards)
}

func (d *dictionary) use(shards int) *dictionaryUse {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.overflow {
		return nil
	}
	return &dictionaryUse{dictionary: d, shards: shards, values: d.values, spelled: map[string]bool{}}
}

// dictionaryUse is one count's use of a dictionary. Nil stands for none.
type dictionaryUse struct {
	dictionary *dictionary
	// shards is how many the count asks, which may be fewer than the dictionary knows.
	shards int
	// values is as of the count's start, and spelled has those that shards have sent since.
	values  []string
	spelled map[string]bool
	// sums has the packed counts of the replies in summed, by shard. They are added as they come, so that little is left for the end.
	sums   []uint64
	summed []*msg.Counts
	// replaced says that sums also has replies that later ones have replaced.
	replaced bool
}

func (u *dictionaryUse) request(shard line.ShardID) msg.Dictionary {
	if u == nil {
		return msg.Dictionary{}
	}
	shards := len(u.dictionary.taught)
	from := min(int(u.dictionary.taught[shard].Load()), len(u.values))
	to := from
	for room := teachBytes / shards; to < len(u.values) && room > 0; to++ {
		room -= 2 + len(u.values[to])
	}
	return msg.Dictionary{ID: u.dictionary.id, Length: len(u.values), From: from, More: u.values[from:to], Bytes: min(packedBytes/shards, maxShardPackedBytes)}
}

// places returns how many counts a reply may have packed.
func (u *dictionaryUse) places() int {
	if u == nil {
		return 0
	}
	return msg.PackedPlaces(len(u.values))
}

// note takes the reply to a request that had the dictionary, whose table has been checked.
func (u *dictionaryUse) note(shard line.ShardID, m *msg.Counts, scratch *[]msg.Cell) {
	switch {
	case u == nil:
	case !m.UsesDictionary:
		u.dictionary.taught[shard].Store(math.MaxInt32)
	default:
		u.add(int(shard), m)
		u.dictionary.taught[shard].Store(int32(min(max(m.DictionaryLength, 0), math.MaxInt32)))
		_ = m.Table.Rows(scratch, func(value []byte, present bool, _ []msg.Cell) {
			if present && len(value) <= maxDictionaryValueBytes && len(u.spelled) <= u.dictionary.maxValues && !u.spelled[string(value)] {
				u.spelled[string(value)] = true
			}
		})
	}
}

// learn adds the values that were spelled. It sorts them, since values with like names tend to have like counts, which pack well.
func (u *dictionaryUse) learn() {
	if u == nil || len(u.spelled) == 0 {
		return
	}
	d, values := u.dictionary, slices.Sorted(maps.Keys(u.spelled))
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, value := range values {
		switch {
		case d.overflow || d.has[value]:
		case len(d.values) == d.maxValues || d.bytes+len(value) > d.maxValues*meanValueBytes:
			d.overflow, d.values, d.has = true, nil, nil
		default:
			d.values, d.has[value], d.bytes = append(d.values, value), true, d.bytes+len(value)
		}
	}
}

func (u *dictionaryUse) add(shard int, m *msg.Counts) {
	if m == nil || len(m.Packed) == 0 {
		return
	}
	if u.sums == nil {
		u.sums, u.summed = make([]uint64, u.places()), make([]*msg.Counts, u.shards)
	}
	m.Packed.AddTo(u.sums)
	u.summed[shard], u.replaced = m, u.replaced || u.summed[shard] != nil
}

// sum returns a table of the packed counts in the shards' latest replies. It has the values that
// other tables have spelled, and only so many of the largest of the rest, whose counts are complete.
func (u *dictionaryUse) sum(latest func(line.ShardID) *msg.Counts, isSpelled func(string) bool, largest int) (table msg.Table) {
	if u == nil || u.sums == nil {
		return nil
	}
	for i, summed := range u.summed {
		u.replaced = u.replaced || summed != nil && summed != latest(line.ShardID(i))
	}
	if u.replaced {
		clear(u.sums)
		clear(u.summed)
		u.replaced = false
		for i := range u.summed {
			u.add(i, latest(line.ShardID(i)))
		}
	}
	add := func(i int32) { table = table.AppendRow(u.values[i], true, []msg.Cell{{Count: u.sums[i]}}) }
	rest := make([]int32, 0, len(u.values))
	for i, value := range u.values {
		switch {
		case u.sums[i] == 0:
		case isSpelled(value):
			add(int32(i))
		default:
			rest = append(rest, int32(i))
		}
	}
	for _, i := range rank.Least(rest, largest, func(a, b int32) int { return compareTotals(u.sums[a], u.sums[b], &u.values[a], &u.values[b]) }) {
		add(i)
	}
	return table
}
