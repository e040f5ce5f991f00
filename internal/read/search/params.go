package search

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/fanout"
)

const defaultFrom = "30m"

// Plan returns what the nodes are asked for the q parameter, once that is known to parse and to select
// lines in no order of its own. It notes the query's hints, and runs its subqueries over the Range.
func (c *Call) Plan() (query.Encoded, error) { return c.planFor("") }

// PlanWithNoRange is Plan for a question, such as "a tail", that has no one range, and so takes no subquery.
func (c *Call) PlanWithNoRange(question string) (query.Encoded, error) { return c.planFor(question) }

func (c *Call) planFor(rangeless string) (query.Encoded, error) {
	plan, err := c.parse()
	if err != nil {
		return "", err
	}
	if err := cmp.Or(c.parsed.RefuseStats(), c.parsed.RefuseOrder()); err != nil {
		return "", err
	}
	if err := c.parsed.RefuseSubqueries(rangeless); err != nil && rangeless != "" {
		return "", err
	}
	if c.name == "count" && c.Form.Get("by") == query.DatasetField {
		plan.NameDatasets()
	}
	return c.encodeResolved(plan)
}

func (c *Call) encodeResolved(plan *query.Plan) (query.Encoded, error) {
	plan, err := c.resolve(plan)
	if err != nil {
		return "", err
	}
	return c.Encode(plan)
}

// parse returns the call's given plan, or else that for the q parameter, whose hints it notes.
func (c *Call) parse() (*query.Plan, error) {
	if c.given != nil {
		c.parsed = &syntax.Query{Plan: c.given, Source: "*"}
		return c.given, nil
	}
	endTurn, err := c.awaitParseTurn()
	if err != nil {
		return nil, err
	}
	defer endTurn()
	parsed, err := syntax.Parse(c.Form.Get("q"))
	if err == nil && c.name != alertName && c.Form.Get("cursor") == "" { // Those queries were accepted once.
		err = parsed.RefuseAmbiguous()
	}
	if err != nil {
		return nil, err
	}
	if c.nodesKeepSentLevels() {
		parsed.KeepSentLevels()
	}
	plan, levelHints := parsed.WithStoredLevels()
	c.parsed, c.Hints = parsed, slices.Concat(parsed.Hints(), levelHints)
	return plan, nil
}

// nodesKeepSentLevels reports whether every node can run a plan after its KeepSentLevels.
func (c *Call) nodesKeepSentLevels() bool {
	return c.service.cluster.Map().ClusterVersion >= shardmap.VersionReceipts
}

// Encode returns a plan for the call's requests, and has Admit reserve memory for their copies of it.
func (c *Call) Encode(plan *query.Plan) (query.Encoded, error) {
	encoded, err := plan.Encode()
	c.planBytes = len(encoded)
	return encoded, err
}

// Duration reads a parameter that is above zero and at most limit.
func (c *Call) Duration(name string, fallback, limit time.Duration) (time.Duration, error) {
	text := c.Form.Get(name)
	if text == "" {
		return fallback, nil
	}
	d, ok := api.ParseDuration(text)
	if !ok || d <= 0 {
		return 0, fmt.Errorf("%s must be a duration above zero, such as 500ms, 30s or 5m, and is %q", name, text)
	}
	if d > limit {
		return 0, fmt.Errorf("%s may be at most %v, and is %q", name, limit, text)
	}
	return d, nil
}

// number reads a parameter that is a whole number above zero, or else absent.
func (c *Call) number(name string) (int64, error) {
	text := c.Form.Get(name)
	if text == "" {
		return 0, nil
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n <= 0 {
		return 0, fmt.Errorf("%s must be a whole number above zero, and is %q", name, text)
	}
	return min(n, math.MaxInt64-1), nil
}

// Range reads the from and to parameters into From and To, unless those are settled.
func (c *Call) Range() (err error) {
	if c.ranged {
		return nil
	}
	now, trust := int64(0), fanout.Agreed
	clock := func() int64 {
		if now == 0 {
			c.closeDoor()
			now, trust = c.service.cluster.WallClock(c.Budget.Admit())
		}
		return now
	}
	c.From, err = parseTime("from", cmp.Or(c.Form.Get("from"), defaultFrom), clock)
	if err != nil {
		return err
	}
	c.To, err = parseTime("to", cmp.Or(c.Form.Get("to"), "now"), clock)
	if err != nil {
		return err
	}
	c.rangeUnconfirmed = trust == fanout.Alone
	switch {
	case trust == fanout.Unchecked: // nodes may yet connect, and answer in full for the wrong range
		c.From, c.To = 0, 0
		return ErrBusy
	case c.From <= c.To:
		c.ranged = true
		return nil
	case c.Form.Get("from") == "":
		return errors.New("to is before the default from, which is " + defaultFrom + " ago: give a from as well")
	default:
		return errors.New("from is after to")
	}
}

// The span of timestamps: the years 1677 to 2262.
var earliest, latest = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)

func parseTime(name, text string, now func() int64) (int64, error) {
	if text == "now" {
		return now(), nil
	}
	if ago, ok := api.ParseDuration(text); ok {
		return now() - int64(ago), nil
	}
	t, err := time.Parse(time.RFC3339, text)
	switch {
	case err != nil && strings.Contains(text, " "):
		return 0, fmt.Errorf("%s is %q, but RFC 3339 has no spaces: put a T after the date, and in a URL write + as %%2B", name, text)
	case err != nil:
		return 0, fmt.Errorf("%s must be a time such as 2027-01-05T10:00:00Z, or a duration before now such as 30m, and is %q", name, text)
	case t.Before(earliest):
		t = earliest
	case t.After(latest):
		t = latest
	}
	return t.UnixNano(), nil
}

// refuseEarlyOrigin refuses a call that names query.ClusterField while some node may not know its stage.
func (c *Call) refuseEarlyOrigin() error {
	namesIt := func(value string) bool { return strings.Contains(value, query.ClusterField) }
	if c.layout.ClusterVersion < shardmap.VersionRemotes && slices.ContainsFunc(slices.Concat(c.Form["q"], c.Form["by"], c.Form["field"]), namesIt) {
		return fmt.Errorf("%s %w", query.ClusterField, shardmap.ErrAwaitsUpgrade)
	}
	return nil
}
