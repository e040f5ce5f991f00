package serve

import (
	"math"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A count that has passed largeCells starts again with a sieve, if it will be cut to its credit anyway.
// Up to fewSieved values all pass, so that a second pass can still give them all.
const fewSieved = maxCells * 3 / 8

// A sieve passes about as many values as the credit has room for at sievedRowBytes each, but at least leastSieved.
const sievedRowBytes, leastSieved = 32, 4096

// wantsSieve reports whether a large count would gain by a sieve. A field that stages make costs too much to work out twice.
func (j *countJob) wantsSieve() bool {
	m := j.request
	return j.sieve == nil && j.stats == nil && m.By != "" && j.prefix == "" && m.Bytes < math.MaxInt32 &&
		!j.plan.Query().MayMake(m.By) && !agg.FoldsCase(m.By)
}

// sieveOfWanted returns a sieve for the values that the request lists, or nil.
func (j *countJob) sieveOfWanted() *segment.Sieve {
	if len(j.request.Only) == 0 || j.stats != nil || j.prefix != "" || agg.FoldsCase(j.request.By) {
		return nil
	}
	return segment.NewSieveOf(j.request.Only)
}

// settleSieve ends the count that filled the sieve, and begins the one that uses it.
func (j *countJob) settleSieve() {
	j.floor = j.sieve.Settle(fewSieved, min(max(j.request.Bytes/sievedRowBytes, leastSieved), fewSieved))
	j.begin()
}
