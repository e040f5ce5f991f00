package search

import (
	"bytes"
	"iter"
	"maps"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
)

// lineStart begins each log line of a reply, and no other record.
var lineStart = []byte("\n" + `{"id":`)

// auditQuestion notes what the call asked. It runs as the call closes, however the call ended.
func (c *Call) auditQuestion() {
	entry := audit.EntryOf(c.ctx)
	others := maps.Clone(c.Form)
	for _, name := range []string{"q", "from", "to", "cursor"} {
		delete(others, name)
	}
	entry.Query, entry.Request = c.Form.Get("q"), others.Encode()
	entry.Datasets = c.datasetsRead()
	if c.From != 0 || c.To != 0 {
		entry.From, entry.To = time.Unix(0, c.From).UTC(), time.Unix(0, c.To).UTC()
	}
}

// auditSent counts the log lines in a part of the reply, for an answer that never reaches its summary.
func (c *Call) auditSent(part []byte) {
	entry := audit.EntryOf(c.ctx)
	entry.Lines += int64(bytes.Count(part, lineStart))
	if bytes.HasPrefix(part, lineStart[1:]) {
		entry.Lines++
	}
}

// auditSamples yields the patterns, and counts the log line in each that has been written.
func (c *Call) auditSamples(patterns []api.Pattern) iter.Seq[api.Pattern] {
	return func(yield func(api.Pattern) bool) {
		for _, p := range patterns {
			if !yield(p) {
				return
			}
			if p.Sample != nil {
				c.samples++
				audit.EntryOf(c.ctx).Lines++
			}
		}
	}
}

// auditAnswer notes the verdict of a call that reached its summary.
func (c *Call) auditAnswer(summary *api.Summary) {
	entry := audit.EntryOf(c.ctx)
	entry.Verdict, entry.Lines = string(summary.Status), summary.Lines+c.samples
}

// auditUnsent takes back what has been noted of a reply that was held back, and is now dropped.
func (c *Call) auditUnsent() {
	entry := audit.EntryOf(c.ctx)
	entry.Verdict, entry.Lines = "", 0
}

// auditAbandoned notes that the reply broke off, unless the call had reached its summary.
func (c *Call) auditAbandoned() {
	if entry := audit.EntryOf(c.ctx); entry.Verdict == "" {
		entry.Verdict = "abandoned"
	}
}
