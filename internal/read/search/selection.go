package search

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	sampleLines = 5
	// selectionTimeout is the default for each of a selection's passes over the shards.
	selectionTimeout = "30s"
)

// ErrIncomplete means that some shard did not answer in full, so that nobody knows which lines match.
var ErrIncomplete = errors.New("the answer is not complete")

// ErrTookTooLong is the ErrIncomplete of a listing that every shard answered, until its time ran out.
var ErrTookTooLong = fmt.Errorf("%w: it took", ErrIncomplete)

// errLevelsTooLong refuses a query that, taken as typed, would select other lines than a search does.
var errLevelsTooLong = errors.New("the query is too large for a delete once its levels are spelled out: write each level as its usual word, such as warn for warning, or split the query")

// Selection is the lines that a delete asks for. Each of its methods needs a complete answer.
// The query may be a secret, so it reaches neither the log nor the audit.
type Selection struct {
	service *Service
	ctx     context.Context
	// begin returns the budget for a pass that starts now.
	begin   func() scatter.Budget
	request api.DeleteRequest
	// searched are the plans that find the Filter's lines between them. Only a long list of values needs more than one.
	searched []query.Encoded
	// Filter, From, To, Datasets and Hints are set by Count, which comes first.
	Filter   deletion.Filter
	From, To int64
	Datasets line.DatasetList
	Hints    []api.Hint
}

func (s *Service) newSelection(ctx context.Context, begin func() scatter.Budget, request api.DeleteRequest) *Selection {
	return &Selection{service: s, ctx: ctx, begin: begin, request: request}
}

// run does one pass, as a call that writes no reply.
func (s *Selection) run(pass func(c *Call) error) error {
	form := url.Values{"q": {cmp.Or(s.request.Query, "*")}, "from": {s.request.From}, "to": {s.request.To}, "timeout": {cmp.Or(s.request.Timeout, selectionTimeout)}}
	form.Set("dataset", cmp.Or(string(s.Datasets), s.request.Dataset))
	c := s.service.newCall(s.ctx, Request{Name: "delete", Form: form, Budget: s.begin()})
	c.From, c.To = s.From, s.To
	defer c.close()
	defer form.Del("q")
	if err := c.open(); err != nil {
		return err
	}
	if _, err := c.parse(); err != nil { // It also notes the hints.
		return err
	}
	if err := c.parsed.RefuseForDelete(); err != nil {
		return err
	}
	if len(s.searched) > 0 {
		c.planBytes = len(s.searched[0])
	}
	return pass(c)
}

// settle decides the range, the filter, and the plan to search by.
func (s *Selection) settle(c *Call) (err error) {
	if s.request.From == "" && s.request.To == "" {
		c.From, c.To, c.ranged = math.MinInt64, math.MaxInt64, true
	}
	if err := c.Range(); err != nil {
		return err
	}
	s.From, s.To, s.Datasets = c.From, c.To, c.Datasets.Plain()
	if s.request.Field == query.ClusterField {
		return errors.New("a delete never leaves its cluster, so it cannot go by " + query.ClusterField)
	}
	if s.request.Field != "" {
		s.Filter = deletion.OfValues(s.request.Field, s.request.Values)
		for _, leaf := range s.Filter.Query.Filter.SplitMembers() {
			if err := s.searchBy(&query.Plan{Filter: leaf}); err != nil {
				return err
			}
		}
		return nil
	}
	// A delete is stored as text, so its filter must be what some text means.
	withLevels := c.parsed.ToRun()
	s.Filter.Query, err = syntax.Parse(withLevels.String())
	if err != nil { // Spelled out, a long query may pass a limit.
		if withLevels.String() != c.parsed.String() {
			return errLevelsTooLong
		}
		s.Filter.Query = c.parsed
	}
	if withLevels.KeepsSentLevels() { // The text does not say so.
		s.Filter.Query.KeepSentLevels()
	}
	if !s.Filter.HasFreeTerm() {
		return s.searchBy(s.Filter.Query.Plan)
	}
	return s.widen(c)
}

func (s *Selection) searchBy(plan *query.Plan) error {
	encoded, err := plan.Encode()
	s.searched = append(s.searched, encoded)
	return err
}

// Count settles the selection, and counts the lines.
func (s *Selection) Count() (lines int64, err error) {
	if err := s.run(s.settle); err != nil {
		return 0, err
	}
	lines, err = s.count(s.From, s.To, s.request.Field == "")
	if err == nil && s.request.Field != "" {
		s.hintAtValues(lines)
	}
	return lines, err
}

// CountOutside counts the lines that match before the range, and after it.
func (s *Selection) CountOutside() (int64, error) {
	before, err := s.count(math.MinInt64, s.From, false)
	if err != nil {
		return 0, err
	}
	after, err := s.count(s.To, math.MaxInt64, false)
	return before + after, err
}

// count takes a line more than once if its field is an array with values from several plans.
func (s *Selection) count(from, to int64, withHints bool) (lines int64, err error) {
	for _, plan := range s.searched {
		found, err := s.countBy(plan, from, to, withHints)
		if err != nil {
			return 0, err
		}
		lines += found
	}
	return lines, nil
}

func (s *Selection) countBy(plan query.Encoded, from, to int64, withHints bool) (lines int64, err error) {
	err = s.run(func(c *Call) error {
		c.From, c.To = from, to
		defer func() { c.From, c.To = s.From, s.To }() // The audit names the delete's own range.
		counted, err := c.Count(msg.Count{Plan: plan, From: from, To: to}, 1)
		if err != nil {
			return err
		}
		lines, c.wantsAdvice, c.matched = counted.Total, withHints, counted.Total
		summary := c.Fanout.Summary(from, counted.Missing)
		c.release(&summary)
		c.complete(&summary)
		if withHints {
			s.Hints = append(s.Hints, summary.Hints...)
		}
		return requireComplete(&summary)
	})
	return lines, err
}

// Sample returns the newest few lines, as a search would send them.
func (s *Selection) Sample() (sample []json.RawMessage, err error) {
	type found struct {
		key  line.Key
		body []byte
	}
	var all []found
	err = s.scan(sampleLines, func(key line.Key, body []byte) error {
		all = append(all, found{key, bytes.Clone(bytes.TrimSpace(body))})
		return nil
	})
	slices.SortStableFunc(all, func(a, b found) int { return b.key.Compare(a.key) })
	all = slices.CompactFunc(all, func(a, b found) bool { return a.key == b.key })
	for _, each := range all[:min(len(all), sampleLines)] {
		sample = append(sample, each.body)
	}
	return sample, err
}

// Each visits the key of each line, until visit returns an error. A key may come more than once.
func (s *Selection) Each(visit func(line.Key) error) error {
	return s.scan(0, func(key line.Key, _ []byte) error { return visit(key) })
}

func (s *Selection) scan(limit int64, visit func(key line.Key, body []byte) error) error {
	for _, plan := range s.searched {
		if err := s.scanBy(plan, limit, visit); err != nil {
			return err
		}
	}
	return nil
}

func (s *Selection) scanBy(plan query.Encoded, limit int64, visit func(key line.Key, body []byte) error) error {
	return s.run(func(c *Call) error {
		at := firstCursor("", merge.Descending, s.From, s.To)
		page := Page{Plan: plan, Order: merge.Descending, Start: at.position.Key, End: at.end(), Limit: limit, Export: limit == 0}
		if err := c.AdmitPages(page); err != nil {
			return err
		}
		scan := c.newScanner(plan, c.mergeOf(page))
		defer scan.close()
		outcome, err := scan.page(page, func(body []byte) error { return visit(scan.merge.Last(), body) })
		if err != nil {
			return err
		}
		summary := c.pageSummary(page, at, outcome)
		c.release(&summary)
		if summary.Status == api.Complete && limit == 0 && outcome.More {
			return fmt.Errorf("%w over %v", ErrTookTooLong, c.Budget.Timeout.Round(time.Millisecond))
		}
		return requireComplete(&summary)
	})
}

func requireComplete(summary *api.Summary) error {
	if summary.Status == api.Complete {
		return nil
	}
	if len(summary.Missing) == 0 {
		return ErrIncomplete
	}
	first := summary.Missing[0]
	return fmt.Errorf("%w: shards missing: %d (shard %d: %s)", ErrIncomplete, len(summary.Missing), first.Shard, first.Reason)
}
