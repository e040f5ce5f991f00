package oracle

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Status is how a request ended.
type Status string

// The first three are the API's own.
const (
	Complete Status = "complete"
	Partial  Status = "partial"
	Busy     Status = "busy"
	Failed   Status = "failed"  // an error, or no reply
	Stopped  Status = "stopped" // by the client, at the end of the run
)

// Answer is what is kept of a reply. Its own times are wall-clock Unix nanoseconds.
type Answer struct {
	Question
	Sent, FirstByte, Done int64
	// Clock is that of the process that asked, if there were several.
	Clock  *Clock
	Status Status
	// Gateway is the URL of the last one that was asked. Moves is how many were left before it.
	Gateway string
	Moves   int
	// Rules are those of the store that answered.
	Rules Rules
	// Detail says why the status is not Complete.
	Detail string
	// Flaw is a broken promise that the reply showed by itself, such as disorder.
	Flaw string

	// Lines is the number of lines in a search's reply, or a count's total.
	Lines int64
	// Floor is the time from which a complete search has every match. It lies
	// just after the oldest line if Newest cut the answer, as ties may be cut too.
	Floor int64
	// Covered lines lie at or after Floor, and their hashes add up to Sum.
	Covered int64
	Sum     uint64
	// PrintGaps has a fingerprint of each line, sorted and stored as differences.
	// Without them, the content of lines is checked only if none was in flight.
	PrintGaps []uint32
	Buckets   []Bucket
	// Listed is the sorted names of a list of them.
	Listed []string
	// Truncated says that a list of names or values left some out. No value that
	// it left out has more lines than UnlistedAtMost.
	Truncated      bool
	UnlistedAtMost int64

	// Shards is how many the summary named.
	Shards                int
	ShardRequests, Hedges int
	BytesFromShards       int64
	// SecondRound says that some shard was asked again, other than by a hedge or a failover.
	SecondRound bool
	// Path is nil unless the store told what the answer waited for.
	Path *api.Path
}

// Bucket is one count of a reply.
type Bucket struct {
	BucketKey
	Count int64
}

// Stamp is a line, reduced to its time and a hash of its time and content.
type Stamp struct {
	Time int64
	Hash uint64
}

// SetLines describes a search's reply, given its lines in any order.
func (a *Answer) SetLines(lines []Stamp) {
	a.Lines, a.Floor, a.Covered, a.Sum = int64(len(lines)), a.From, 0, 0
	if a.Newest > 0 && len(lines) >= a.Newest {
		a.Floor = a.To
		for _, l := range lines {
			a.Floor = min(a.Floor, l.Time+1)
		}
	}
	a.PrintGaps = make([]uint32, len(lines))
	for i, l := range lines {
		a.PrintGaps[i] = fingerprint(l.Hash)
		if l.Time >= a.Floor {
			a.Covered++
			a.Sum += l.Hash
		}
	}
	slices.Sort(a.PrintGaps)
	for i := len(lines) - 1; i > 0; i-- {
		a.PrintGaps[i] -= a.PrintGaps[i-1]
	}
}

// Lacks says whether a complete search is without a matching line that its range and limit leave room for.
func (a *Answer) Lacks(l Stamp) bool {
	return a.Status == Complete && a.Floor <= l.Time && l.Time < a.To && !slices.Contains(a.prints(), fingerprint(l.Hash))
}

func (a *Answer) prints() []uint32 {
	prints := slices.Clone(a.PrintGaps)
	for i := 1; i < len(prints); i++ {
		prints[i] += prints[i-1]
	}
	return prints
}

// fingerprint keeps 24 bits. A collision can hide a fault, one time in 30,000
// for an answer of 500 lines. It can never make a right answer look wrong.
func fingerprint(hash uint64) uint32 { return uint32(hash >> 40) }

// StampOf hashes a record. The order of its fields does not matter. A store may
// make fields of a JSON object that ends the message, so those are left out.
func StampOf(r *line.Record) Stamp {
	seed := uint64(r.Time)
	hasObject := strings.HasSuffix(r.Message, "}")
	for _, f := range r.Fields {
		if hasObject && strings.Contains(r.Message, `"`+f.Name+`":`) {
			continue
		}
		seed += (xxh3.HashString(f.Name) | 1) * xxh3.HashString(f.Value)
	}
	return Stamp{r.Time, xxh3.HashStringSeed(r.Message, seed)}
}
