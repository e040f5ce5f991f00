package sum

import (
	"errors"
	"fmt"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// MaxValues is the most values of by that a count returns.
	MaxValues = 10_000

	// firstCountBytes is shared by the shards' first replies to a count by value.
	firstCountBytes = 4 << 20
	// secondCountBytes bounds the second replies of those that had more.
	secondCountBytes = 48 << 20
	// maxLeaderBytes keeps the leading values' cells within what a node will hold.
	maxLeaderBytes = 512 << 10
	// A list of at most shortList values, out of over manyValues, is of a field like
	// an ID. The recount then counts only candidatesEach leaders for each place,
	// since summing every value would take ten times as long.
	shortList, manyValues, candidatesEach = 1000, 50_000, 10
	// A tally takes up to 20 times the memory of its tables, for a moment. So a
	// gateway makes only maxLargeTallies of over largeTally values and steps at once.
	largeTally, maxLargeTallies = 16 << 10, 2
	// histogramBytes is reserved for a shard's reply to any other count.
	histogramBytes = 512
)

// Limits bounds what a count by value may move.
type Limits struct {
	// Values is the most to list.
	Values int
	// FirstBytes is shared by the shards' first replies, and SecondBytes by those that then give all their values.
	FirstBytes, SecondBytes int
	// Candidates is how many leading values are counted again if SecondBytes is too little.
	Candidates int
	// Packed uses the gateway's dictionary of the field's values.
	Packed bool

	// leaders, if set, chooses what a recount counts, and the shards are never asked for all their values.
	leaders func(*counter) ([]string, error)
	// noRecount means that the count fails with errManyCells if a shard's values outgrow its credit.
	noRecount bool
	// paged says that the replies are first pages of cells, which share firstCountBytes.
	paged bool
	// takesCut means that such a reply will do, and there is no recount either.
	takesCut bool
	// only, if set, lists the values of a count that begins as a recount.
	only []string
	// remotePlan, if set, takes the place of the request's for the remotes.
	remotePlan query.Encoded
	// prepaid is the memory that has been taken for the replies.
	prepaid int
}

// FullLimits are for a count that was asked for by itself.
func FullLimits(values int) Limits {
	return Limits{Values: values, FirstBytes: firstCountBytes, SecondBytes: secondCountBytes, Candidates: min(candidatesEach*values, MaxValues)}
}

// BriefLimits are for a list that comes with every search, and must cost about as much as its lines.
func BriefLimits(values int) Limits {
	return Limits{Values: values, FirstBytes: 1 << 20, SecondBytes: 2 << 20, Candidates: 2 * values, Packed: true}
}

// firstBytes is a shard's first credit. A short list needs far less than one of a few shards could have.
func (l Limits) firstBytes(shards int) int {
	const bytesPerValue, enough = 512, 256 << 10
	credit := max(l.FirstBytes/shards, histogramBytes)
	if l.Values > 0 {
		credit = min(credit, max(l.Values*bytesPerValue, enough))
	}
	return credit
}

var errTooManySteps = fmt.Errorf("more than %d steps have a match: use a longer step or a shorter range", msg.MaxCountSteps)

var errTooLarge = errors.New("the statistics take too much memory: use a longer step, a shorter range, or fewer percentiles, distinct counts and lists of long values")

// refusalIn returns the error of a reply that has no counts because they would pass a limit.
func refusalIn(reply *msg.Counts) error {
	switch reply.Outcome {
	case msg.TooManySteps:
		return errTooManySteps
	case msg.TooLarge:
		return errTooLarge
	case msg.ManyCells:
		return errManyCells
	}
	return nil
}
