package mcp_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
)

// overReply connects to a server that has one answer.
func overReply(t *testing.T, reply any) agent {
	return overReader(t, func(string, url.Values) ([]byte, error) { return json.Marshal(reply) })
}

// patternsOf returns n patterns, of which the first three are new, and have stack traces that the API has cut.
func patternsOf(n int) api.Patterns {
	reply := api.Patterns{Summary: api.Summary{Status: api.Complete}}
	for i := range n {
		l, text := lineAt(i), fmt.Sprintf("step %d of order <_> took <_>", i)
		l.Message, l.Fields = "step 1 of order 88-4123 took 12ms", map[string]string{"level": "info", "service": "checkout", "host": "checkout-4", "trace_id": "723713debba82720"}
		p := api.Pattern{Pattern: text, Query: fmt.Sprintf("pattern(%q)", text), Count: 1000, Before: new(int64), Sample: &l}
		if i < 3 {
			l.Message, p.SampleCut, p.Change = strings.Repeat("\n\tat Filter.run", 136), true, api.New
		}
		reply.Patterns = append(reply.Patterns, p)
	}
	return reply
}

func TestSamplesGiveWayToPatterns(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		patterns, leastShown, leastSamples int
		says                               string
	}{
		{29, 29, 29, "none is left out"},
		{42, 42, 15, "have no sample"},
		{80, 42, 15, "Every new or surging pattern is here"},
	} {
		reply := patternsOf(c.patterns)
		r := overReply(t, reply).call("patterns", args{"compare": "1h"})
		if len(r.Patterns) < c.leastShown || strings.Count(r.text, `"id":`) < c.leastSamples || !strings.Contains(r.Verdict, c.says) || !r.Truncated {
			t.Errorf("%d of %d patterns: %s", len(r.Patterns), c.patterns, r.text)
		}
		if strings.Count(r.text, " bytes or more]") != 3 {
			t.Errorf("the marks claim to know how long a cut sample's line is: %s", r.text)
		}
		for i, p := range r.Patterns {
			if p.Query != reply.Patterns[i].Query {
				t.Errorf("the query %q became %q", reply.Patterns[i].Query, p.Query)
			}
		}
	}
}

func TestNewPatternsThatAreLeftOutAreNotDenied(t *testing.T) {
	t.Parallel()
	allNew, partial, limited := patternsOf(80), patternsOf(80), patternsOf(80)
	for i := range allNew.Patterns {
		allNew.Patterns[i].Change = api.New
	}
	partial.Summary.Status, limited.Truncated = api.Partial, true
	for _, reply := range []api.Patterns{allNew, partial, limited} {
		if r := overReply(t, reply).call("patterns", args{"compare": "1h"}); strings.Contains(r.Verdict, "Every new") {
			t.Error(r.Verdict)
		}
	}
}

func TestAPartialResultSaysWhy(t *testing.T) {
	t.Parallel()
	const cold = "the range has 812 GB of cold lines, which is more than the timeout allows. Narrow the range, add an ID, or give a longer timeout: all of that takes about 12m"
	summary := api.Summary{Status: api.Partial}
	for shard := range 100 {
		summary.Missing = append(summary.Missing, api.Missing{Shard: shard, Reason: cold})
	}
	summary.Missing[70].Reason = "no replica can be reached"
	a := overReply(t, api.Count{Summary: summary})
	if r := a.call("count", nil); !strings.Contains(r.text, "no replica can be reached") || !strings.Contains(r.text, "[+95 more]") || !strings.Contains(r.Verdict, "See missing") {
		t.Errorf("one reason hides another: %s", r.text)
	}
	if r := a.call("count", args{"max_bytes": 4096}); !strings.Contains(r.text, cold) {
		t.Errorf("the advice is cut off: %s", r.text)
	}
}

func TestAResultNamesItsDatasets(t *testing.T) {
	t.Parallel()
	r := overReply(t, api.Count{Summary: api.Summary{Status: api.Complete, Datasets: []string{"default", "payments"}}}).call("count", nil)
	if !strings.Contains(r.text, `"datasets":["default","payments"]`) {
		t.Error(r.text)
	}
}

func TestALongLineFillsItsBudget(t *testing.T) {
	t.Parallel()
	const budget = 1 << 20
	var lines []api.Line
	a := overReader(t, func(name string, form url.Values) ([]byte, error) {
		return replyOf(name, form, lines, api.Summary{Status: api.Complete}), nil
	})
	for bytes := budget/2 - 1000; bytes < budget/2+200; bytes += 300 { // These only just fit, or only just fail to.
		lines = linesOf(1, bytes)
		if shown := len(a.call("search", args{"max_bytes": budget}).Lines[0].Message); shown < budget/3 {
			t.Errorf("%d of %d bytes are shown", shown, bytes)
		}
	}
}
