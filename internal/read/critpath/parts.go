package critpath

import (
	"time"

	"github.com/shardlight/shardlight/api"
)

// Part is a place where a search spends time.
type Part uint8

// The parts, in the order of api.PathParts.
const (
	// Request runs from the request's arrival until it has been parsed.
	Request Part = iota
	// Admission is the wait for a permit, and any pause by which a stream yields to other searches.
	Admission
	// Hedge runs from a round's start to that of the attempt that answered it.
	Hedge
	// Sending is the gateway's encoding of a round's requests.
	Sending
	// Network is what remains of the gateway's round trip, once the other end has accounted for its time.
	Network
	// RelayIn is a request's stay in a relay.
	RelayIn
	// RelayNetwork is Network between a relay and the node.
	RelayNetwork
	// Barrier, Queue and Work are as in msg.NodeTimes.
	Barrier
	Queue
	Work
	// RelayHeld is a reply's stay in a relay.
	RelayHeld
	// Wakeup runs from a reply's arrival at the gateway until its search takes it.
	Wakeup
	// LaterRounds is all of each round but the first.
	LaterRounds
	// Unanswered is a wait for shards that ended by a timer, and not by an answer.
	Unanswered
	// Merging is the gateway's own work: merging, summing and encoding.
	Merging
	// Writing is the wait for the client to take the reply.
	Writing
)

func (p Part) String() string { return api.PathParts[p] }

// Parts has a time for each Part.
type Parts [len(api.PathParts)]time.Duration

// Total returns the sum.
func (p *Parts) Total() (total time.Duration) {
	for _, d := range p {
		total += d
	}
	return total
}

// list rounds the running sum, so that the parts still add up to the rounded total.
func (p *Parts) list() []api.PathPart {
	list := make([]api.PathPart, 0, len(p))
	var sum time.Duration
	for part, d := range p {
		rounded := (sum + d).Truncate(time.Microsecond) - sum.Truncate(time.Microsecond)
		sum += d
		if rounded > 0 {
			list = append(list, api.PathPart{Name: Part(part).String(), MS: Milliseconds(rounded)})
		}
	}
	return list
}

// Milliseconds is a duration as the API gives it: to a microsecond.
func Milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// Reason is why a later round was needed.
type Reason string

// The reasons.
const (
	// MoreLines and MoreBytes follow a reply that had used up that credit.
	MoreLines Reason = "lines"
	MoreBytes Reason = "bytes"
	// Paused follows a scan that used up its slice of time.
	Paused Reason = "paused"
	// Values is a count's second pass, after a shard's values outgrew their credit.
	Values Reason = "values"
	// Diverted settles which shard counts a diverted batch.
	Diverted Reason = "diverted"
	// PutOff repeats a question that a node left out, so as not to delay its lines.
	PutOff Reason = "put_off"
	// Hints and Samples add those to an answer that is otherwise known.
	Hints   Reason = "hints"
	Samples Reason = "samples"
	// NextStep is any other question that had to wait for an earlier answer.
	NextStep Reason = "next_step"
)

// Reasons lists them all.
var Reasons = []Reason{MoreLines, MoreBytes, Paused, Values, Diverted, PutOff, Hints, Samples, NextStep}
