package serve

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// valuesJob answers a count by one field, with no steps, from a segment.ValueTally. The first such part of a request
// counts the fields of the later ones too, and leaves their tallies in the session. A tally whose reply
// was cut short stays there for the second round. So a page's values take one pass over its matches.
//
// If the tally fails, the job becomes a countJob. See journal/storage/value-numbers.md.
type valuesJob struct {
	request  *msg.Count
	question tallyQuestion
	session  *session
	// count has the request's own tally first.
	count    segment.ValueCount
	counter  segment.Counter // nil once it has finished
	holdings holdings
	reply    msg.Counts
	// fallback is nil until the tally has failed.
	fallback    *countJob
	newFallback func() *countJob
	// diverted counts the lines that the tally has left out. It is nil unless that is under way.
	diverted    *countJob
	hasDiverted bool
}

// countsValues reports whether a ValueTally can answer a request.
func countsValues(m *msg.Count) bool {
	return m.Aggregate == msg.CountLines && m.By != "" && m.Step == 0 && m.Prefix == ""
}

// newValuesJob returns the fallback at once if the field's values have no numbers.
func newValuesJob(m *msg.Count, plan *segment.Plan, known *diversions, s *session, newFallback func() *countJob) largeJob {
	j := &valuesJob{request: m, question: questionOf(m), session: s, newFallback: newFallback}
	j.holdings = newHoldings(m, known, s)
	if kept := s.takeTally(j.question, m.By); kept != nil {
		j.count.Tallies = []*segment.ValueTally{kept}
		return j
	}
	own := s.server.numberings.NewTally(plan, m.By)
	if own == nil {
		return newFallback()
	}
	j.count.Tallies = append(make([]*segment.ValueTally, 0, 2), own)
	for _, later := range partsAfter(s.request.message, m) {
		other, ok := later.(*msg.Count)
		if !ok || !countsValues(other) || questionOf(other) != j.question || s.hasTally(j.question, other.By) {
			continue
		}
		if tally := s.server.numberings.NewTally(plan, other.By); tally != nil {
			j.count.Tallies = append(j.count.Tallies, tally)
		}
	}
	j.count.Folded, j.count.Omitted = foldedAndOmitted(m, known)
	j.counter = s.snapshot.CountValues(plan, m.From, m.To, &j.count)
	return j
}

// partsAfter returns the parts of a request that follow one of them.
func partsAfter(request, part msg.Request) []msg.Request {
	several, ok := request.(*msg.Several)
	if !ok {
		return nil
	}
	return several.Parts[slices.Index(several.Parts, part)+1:]
}

func (j *valuesJob) Step() (msg.Reply, error) {
	for start := time.Now(); time.Since(start) < stepTime; {
		switch {
		case j.fallback != nil:
			return j.fallback.Step()
		case j.counter != nil:
			done, err := j.counter.Next()
			if err != nil {
				return nil, err
			}
			if done {
				j.endCount()
			}
		case j.count.Tallies[0].Failed:
			j.keepTally() // A second round then does not try again.
			j.fallback = j.newFallback()
			j.fallback.mayPack = j.request.Dictionary.ID != 0 && len(j.request.Only) == 0
		case j.count.Tallies[0].LeftOut && !j.hasDiverted:
			if err := j.stepDiverted(); err != nil {
				return nil, err
			}
		case !j.holdings.done():
			if err := j.holdings.step(&j.reply); err != nil {
				return nil, err
			}
		default:
			return j.finish()
		}
	}
	return nil, nil
}

// endCount leaves the tallies of the other fields for their own parts.
func (j *valuesJob) endCount() {
	j.counter.Close()
	for _, other := range j.count.Tallies[1:] {
		j.session.keepTally(j.question, other)
	}
	j.counter, j.count.Tallies = nil, j.count.Tallies[:1]
}

// stepDiverted does some of the count of diverted batches.
func (j *valuesJob) stepDiverted() error {
	if j.diverted == nil {
		j.diverted = j.newFallback()
		j.diverted.countOnlyDiverted()
	}
	reply, err := j.diverted.Step()
	if reply != nil {
		j.reply.Diverted, j.hasDiverted = reply.(*msg.Counts).Diverted, true
		j.diverted.Close()
		j.diverted = nil
	}
	return err
}

func (j *valuesJob) finish() (msg.Reply, error) {
	j.session.server.dictionaries.listValues(&j.reply, j.count.Tallies[0], j.request)
	if j.hasDiverted && j.reply.Size() > maxCountBytes {
		return nil, tooLarge(&j.reply)
	}
	if j.reply.MaxUndercount > 0 {
		j.session.park = true
		j.keepTally()
	}
	return &j.reply, nil
}

func (j *valuesJob) keepTally() {
	j.session.keepTally(j.question, j.count.Tallies[0])
	j.count.Tallies = nil
}

func (j *valuesJob) shrink() {
	if j.fallback != nil {
		j.fallback.shrink()
	}
	if j.diverted != nil {
		j.diverted.shrink()
	}
}

func (j *valuesJob) Close() {
	if j.counter != nil {
		j.counter.Close()
	}
	if j.fallback != nil {
		j.fallback.Close()
	}
	if j.diverted != nil {
		j.diverted.Close()
	}
	for _, tally := range j.count.Tallies {
		tally.Release()
	}
}
