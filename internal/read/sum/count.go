package sum

import (
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Count admits the call and runs a count. It lists at most maxValues values.
func (c *Call) Count(request msg.Count, maxValues int) (*Counted, error) {
	if err := c.admitCount(request); err != nil {
		return nil, err
	}
	s := &counting{call: c, request: request, limits: FullLimits(maxValues)}
	lacks, err := c.run(s)
	return s.answer(lacks), err
}

// CountAmong adds a count to rounds that also carry other questions, for a call that has been admitted. The function that it returns awaits the result.
func (c *Call) CountAmong(rounds Rounds, request msg.Count, limits Limits) func() (*Counted, error) {
	s := &counting{call: c, request: request, limits: limits}
	k := c.newKeeper(rounds, s.pass())
	return func() (*Counted, error) {
		o, err := drive(rounds, k)
		return s.answer(o.gaps), err
	}
}

// counting is the strategy that lists the leading values of a count, and says how large any other may be.
type counting struct {
	call    *Call
	request msg.Count
	limits  Limits
	result  Counted
}

func (s *counting) first() (*pass, error) { return s.pass(), nil }

func (s *counting) pass() *pass {
	return &pass{request: s.request, limits: s.limits, take: func(n *counter) error {
		sum, err := n.tally(s.limits.Values + 1)
		if err != nil {
			return err
		}
		return s.list(&s.result, sum, n.unlisted)
	}}
}

func (s *counting) list(result *Counted, sum *tally, unlisted uint64) error {
	err := result.list(sum, s.limits.Values, unlisted)
	s.call.Force(len(result.buckets) * bucketBytes)
	return err
}

func (s *counting) answer(lacks gaps) *Counted {
	result := s.result
	result.step, result.Missing = s.request.Step, lacks.missing
	return &result
}

func (c *Call) admitCount(request msg.Count) error {
	return c.Admit(request.Plan, leastCountBytes(&request, c.Sources))
}

// leastCountBytes is the memory without which a count cannot begin.
func leastCountBytes(request *msg.Count, sources int) int {
	// No credit cuts a shard's row of lines with no value, or its largest value's.
	const cellBytes = 3
	var rowBytes int
	if request.Step > 0 {
		rowBytes = cellBytes * int(min(uint64(request.To-request.From)/uint64(request.Step), msg.MaxCountSteps))
	}
	if request.By == "" && request.Aggregate == msg.CountLines {
		return sources * max(histogramBytes, rowBytes)
	}
	return max(firstCountBytes, 2*sources*rowBytes)
}

// tally sums the latest replies, with each diverted batch once. It may leave out values that are not among so many of the largest.
func (n *counter) tally(largest int) (*tally, error) {
	t := newTally(n.only, n.grow, n.call.Overdue)
	t.expectSteps(n.request.From, n.request.To, n.request.Step)
	err := n.eachPart(func(part countPart) error {
		lines, err := t.add(part.table)
		if part.reply != nil { // Its table may have been cut.
			lines = part.reply.Total
		}
		t.total += lines
		return err
	})
	if err == nil {
		_, err = t.add(n.dictionary.sum(n.ledger.Reply, t.has, largest))
	}
	if err != nil {
		return nil, err
	}
	t.finish()
	if t.width(absentSeries) > msg.MaxCountSteps {
		return nil, errTooManySteps
	}
	return t, nil
}
