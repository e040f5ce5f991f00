// Package oracle decides whether answers were right, after the run that got them.
//
// It shares no code with the product's query language or storage. Feeders leave
// a Ledger of when each batch was sent and acknowledged; searchers leave an
// Answer for each request, with fingerprints in place of lines. One pass makes
// every line again from the seed, and asks of each answer that the line matches:
//
//	acknowledged before the request was sent   it must be there
//	sent before the reply ended                it may be there
//	otherwise                                  it must not be there
//
// The pass yields a Tally for each answer. Tallies add up, so the pass can be
// split over cores and machines. Judge then compares an answer with its tally.
package oracle

import (
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
)

// Clause is one term of a filter.
type Clause = gen.Clause

// Question is one request. Its times are in Unix nanoseconds, on the logs' clock.
type Question struct {
	// Filter matches lines that all its clauses match. The pass is quickest
	// with the rarest clause last.
	Filter   gen.Filter
	From, To int64
	// Newest limits a search. With 0, every match is asked for.
	Newest int
	// Descending asks for the newest line first.
	Descending bool
	// Count asks for buckets in place of lines, by Step and By if they are set.
	Count bool
	Step  time.Duration
	By    string
	// Top makes a count a list of the commonest values of By, that many at most.
	Top int
	// Names asks for the range's field names, whatever the Filter.
	Names   bool
	Timeout time.Duration
	// Only, if set, names the fields that were sent. A store may add others that it finds in the message.
	Only []string
	// Pairs says that messages may end in name=value pairs which were not sent as fields. See DropPairs.
	Pairs bool
}

// BucketKey names a bucket of a count.
type BucketKey struct {
	Step  int32 // 0 is the step that holds Question.From
	Value string
}

// StepAt numbers the step that holds t. Steps are aligned to the Unix epoch.
func (q *Question) StepAt(t int64) int32 {
	if q.Step == 0 {
		return 0
	}
	return int32(t/int64(q.Step) - q.From/int64(q.Step))
}
