package sum

import (
	"errors"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A whole cluster can be one source of another cluster's sum. It then makes one pass over its own shards, and encodes
// what that gives as a node would. Diverted batches are settled here, so the reply has none. Nothing is kept between requests.

// maxSourceBytes bounds the tables or cells of such a reply, whatever its credit.
const maxSourceBytes = msg.MaxSourceBytes * 3 / 4

// ErrPutOff means that a reply was not ready in time.
var ErrPutOff = errors.New("the count was put off")

// SourceCounts is the reply of a source, and says why each shard did not answer, or is "" if it did.
type SourceCounts struct {
	*msg.Counts
	Missing func(line.ShardID) string
	// Lines counts the log lines in it, other than samples.
	Lines int
}

// SharesRounds reports whether a count is for ReplyAmong, and not for ReplyAlone.
func SharesRounds(request *msg.Count) bool {
	return request.Aggregate != msg.CountStates && request.Aggregate != msg.CountSamples
}

// SourceBytes is the memory with which a count for another cluster is admitted.
func SourceBytes(request *msg.Count, shards int, brief bool) int {
	if brief {
		return briefSourceLimits.FirstBytes
	}
	return leastCountBytes(request, shards)
}

// briefSourceLimits are for the values that come with every search. Their list may be as long as any overview's.
var briefSourceLimits = BriefLimits(api.MaxOverviewValues)

// ReplyAmong adds a count to rounds that may also carry other questions. With brief, it moves no more than an overview's would.
// The function that it returns awaits the reply, but fails with ErrPutOff at the given time.
func (c *Call) ReplyAmong(rounds Rounds, request msg.Count, brief bool) func(until scatter.Time) (SourceCounts, error) {
	reply, credit := new(msg.Counts), min(request.Bytes, maxSourceBytes)
	p := &pass{request: request, limits: FullLimits(MaxValues), take: func(n *counter) error { return n.encodeValues(reply, credit) }}
	switch {
	case request.Aggregate == msg.CountTemplates:
		p.limits = Limits{FirstBytes: firstCountBytes, takesCut: true}
		p.take = func(n *counter) error { return n.encodeTemplates(reply, credit) }
	case brief && request.Step == 0:
		p.limits = briefSourceLimits
		p.limits.Packed = request.Aggregate == msg.CountLines && request.By != "" && request.Prefix == "" && request.Only == nil
	}
	p.limits.only = request.Only
	k := c.newKeeper(rounds, p)
	return func(until scatter.Time) (SourceCounts, error) {
		o, err := drive(rounds, impatient{k, until})
		return c.judge(SourceCounts{Counts: reply}, o.gaps, err)
	}
}

// impatient is a gathering that is not waited for past some time.
type impatient struct {
	gathering
	until scatter.Time
}

func (g impatient) step() (until scatter.Time, done bool, err error) {
	until, done, err = g.gathering.step()
	if err == nil && !done && fanout.Now() >= g.until {
		err = ErrPutOff
	}
	return min(until, g.until), done, err
}

// ReplyAlone answers a count that needs the call's rounds to itself.
func (c *Call) ReplyAlone(request msg.Count) (SourceCounts, error) {
	reply := SourceCounts{Counts: new(msg.Counts)}
	if request.Aggregate == msg.CountSamples {
		reply.Samples = c.anySamples(request)
		return c.judge(reply, gaps{}, nil)
	}
	s, err := c.newCellPage(request, &reply)
	if err != nil {
		return SourceCounts{}, err
	}
	lacks, err := c.run(s)
	return c.judge(reply, lacks, err)
}

// judge says what a reply lacks, and puts a node's Outcome in the place of an error that has one. A sum that was given up is never passed on, since no shard's share of it is whole.
func (c *Call) judge(reply SourceCounts, lacks gaps, err error) (SourceCounts, error) {
	for _, outcome := range []msg.Outcome{msg.TooManySteps, msg.TooLarge, msg.ManyCells} {
		if refusal := (&msg.Counts{Outcome: outcome}); errors.Is(err, refusalIn(refusal)) {
			return SourceCounts{Counts: refusal, Missing: gaps{}.missing}, nil
		}
	}
	if errors.Is(err, ErrOverdue) || err == nil && (lacks.lacksGroups || c.hasGivenUp()) {
		err = ErrPutOff
	}
	reply.Missing = lacks.missing
	return reply, err
}
