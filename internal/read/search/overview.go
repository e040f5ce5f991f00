package search

import (
	"cmp"
	"fmt"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/sum"
)

// Overview is a page of lines whose rounds also carry other questions about its range.
// Its reply is the lines, their summary, and then a record for each other question.
type Overview struct {
	*Group
	// Plan is that of the q parameter.
	Plan query.Encoded
	// Last is set before the last question is awaited. Its summary has the whole critical path, which is too costly to repeat in each.
	Last bool

	page    Page
	cursor  cursor
	summary api.Summary
}

// ParseOverview reads the parameters that an overview shares with a search.
func (c *Call) ParseOverview() (*Overview, error) {
	if !c.Form.Has("newest") && !c.Form.Has("oldest") {
		c.Form.Set("newest", fmt.Sprint(api.DefaultOverviewLines))
	}
	plan, err := c.parse()
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.parsed.RefuseStats(), c.parsed.RefuseOrder()); err != nil {
		return nil, err
	}
	page, at, err := parseSearch(c, plan)
	if err != nil {
		return nil, err
	}
	if page.Limit == 0 || page.Limit > api.MaxOverviewLines {
		return nil, fmt.Errorf("newest or oldest must be from 1 to %d in an overview: use a search for more", api.MaxOverviewLines)
	}
	page.Reverse = false
	return &Overview{Plan: page.Plan, page: page, cursor: at}, nil
}

// Admit admits the call, with so many bytes for the other questions, which can then be added.
func (o *Overview) Admit(c *Call, otherBytes int) error {
	config := c.mergeOf(o.page)
	if err := c.Admit(config.LeastBytes()+outputBytes+otherBytes, false); err != nil {
		return err
	}
	o.Group = c.NewGroup()
	return nil
}

// Run writes the lines and their summary, and then calls rest, which writes the other records.
func (o *Overview) Run(rest func() error) error {
	c := o.call
	s := o.newScanner(o.Plan, c.mergeOf(o.page))
	defer o.Close()
	c.out.sumsFollow = true
	s.reachLimit = int(o.page.Limit) + 1
	outcome, err := s.write(o.page)
	if err != nil {
		return err
	}
	o.summary = c.pageSummary(o.page, o.cursor, outcome)
	c.complete(&o.summary)
	if err := o.Write(api.Trailer{Summary: &o.summary}); err != nil {
		return err
	}
	defer func() {
		_ = c.stopWritingBehind() // Only a call that has failed already has anything left to send.
		c.record(&o.summary)
	}()
	if err := c.flushAndGoOn(); err != nil { // The lines wait neither for later rounds nor for sums.
		return err
	}
	if err := rest(); err != nil {
		return err
	}
	c.release(&o.summary)
	c.out.last = true
	return c.Flush()
}

// Write adds a record to the reply. It leaves before the next wait for a shard, at the latest.
func (o *Overview) Write(record api.Trailer) error {
	text, err := o.call.out.encode(record)
	if err != nil {
		return err
	}
	_, err = o.call.Write(text)
	o.call.out.since -= lingerTime
	return err
}

// Summary gives the verdict on one of the other questions. Only that of the lines has hints, and each shard's trace.
func (o *Overview) Summary(missing func(line.ShardID) string) api.Summary {
	c := o.call
	if c.gaveUp {
		missing = func(line.ShardID) string { return sum.ReasonOverdue }
	}
	summary := c.Fanout.Verdict(c.From, missing)
	summary.Hints = nil
	c.describe(&summary)
	c.addTimes(&summary.Stats, c.trace && o.Last)
	return summary
}
