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

import "time"

// Op is a way to match a value.
type Op uint8

// Words and Substring ignore letter case.
const (
	Words     Op = iota // the text, between word boundaries
	Exact               // the whole value
	Substring           // the text, anywhere
	Pattern             // an RE2 expression
	AtLeast             // a number
)

// Clause matches a line if it matches the named field, or with no Field, the
// message or any one field.
type Clause struct {
	Op           Op
	Field, Value string
}

// Question is one request. Its times are in Unix nanoseconds, on the logs' clock.
type Question struct {
	// Filter matches lines that all its clauses match. The pass is quickest
	// with the rarest clause last.
	Filter   []Clause
	From, To int64
	// Newest limits a search. With 0, every match is asked for.
	Newest int
	// Count asks for buckets in place of lines, by Step and By if they are set.
	Count   bool
	Step    time.Duration
	By      string
	Timeout time.Duration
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
