package search

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/read/sum"
)

const (
	scrapeName = "probe"
	// maxSeries and maxScrapeBytes bound what one probe gives Prometheus.
	maxSeries, maxScrapeBytes = 10_000, 8 << 20
	// A field that some line has had within rareFieldAge is rare, and not mistyped. One that was renamed gets its hint after that long.
	rareFieldAge = 7 * 24 * time.Hour

	scrapeHead = "# HELP shardlight_query_value The value of a function over the lines that match a query.\n# TYPE shardlight_query_value gauge\n"
	hintsHead  = "# HELP shardlight_query_hints How many hints say that the query may not ask what was meant.\n# TYPE shardlight_query_hints gauge\n"
	tooMany    = "the answer has too many series: narrow the query, or end it with a stage such as | top 100\n"
)

// scrape serves /api/v1/probe. Nobody reads a scrape, so nothing in it may silence an alert. A query that may be a slip
// fails the scrape, as does any answer that is not complete and whole. Hints that depend on the lines are a series.
func scrape(c *Call) error {
	if err := c.refuseSlip(); err != nil {
		return err
	}
	reply, err := c.unwatchedStatistics()
	if err != nil {
		return err
	}
	if err := refuseAsSeries(reply); err != nil {
		return err
	}
	summary := reply.Summary
	text, whole := exposition(reply)
	switch {
	case !whole:
		return c.sendScrape([]byte(tooMany), true, &summary)
	case summary.Status != api.Complete:
		return c.sendScrape([]byte(alert.Incomplete(summary)+"\n"), true, &summary)
	}
	return c.sendScrape(appendHints(text, summary.Hints), false, &summary)
}

// unwatchedStatistics is statistics with its summary, for an answer that no person reads. Its only hints are about the query.
func (c *Call) unwatchedStatistics() (*api.Statistics, error) {
	reply, missing, err := c.statistics()
	if err != nil {
		return nil, err
	}
	if c.gaveUp {
		missing = func(line.ShardID) string { return sum.ReasonOverdue }
	}
	reply.Summary = c.Fanout.Summary(c.From, missing)
	c.release(&reply.Summary)
	c.wantsAdvice, reply.Summary.Hints = true, nil // Those so far are about the cluster, and not the query.
	c.rareWithin = rareFieldAge
	c.complete(&reply.Summary)
	return reply, nil
}

func (c *Call) sendScrape(text []byte, failed bool, summary *api.Summary) error {
	defer c.record(summary)
	c.out.head.MediaType, c.out.head.Failed, c.out.last = "text/plain; version=0.0.4; charset=utf-8", failed, true
	if _, err := c.Write(text); err != nil {
		return err
	}
	return c.Flush()
}

// refuseAsSeries returns an error for rows that series cannot stand for. It turns each time into its seconds since 1970.
func refuseAsSeries(reply *api.Statistics) error {
	seen, names := map[string]bool{}, LabelNames(reply.By)
	for _, row := range reply.Rows {
		labels := string(rowLabels(row, reply.By, names))
		if seen[labels] || len(reply.Functions) == 0 {
			return errors.New("a probe needs a function, and every field that its rows go by: name them in fields")
		}
		seen[labels] = true
		for _, label := range reply.Functions {
			if t, isTime := query.ParseTime(row.Texts[label]); isTime {
				row.Values[label] = new(float64(t.UnixMicro()) / 1e6)
			} else if _, isNumber := row.Values[label]; !isNumber {
				return fmt.Errorf("a probe gives only numbers and times, and %s is text: leave it out, or make a number of it with math", label)
			}
		}
	}
	return nil
}

// refuseSlip returns an error for a query that does not parse, or gets a hint about its syntax.
func (c *Call) refuseSlip() error {
	endTurn, err := c.awaitParseTurn()
	if err != nil {
		return err
	}
	defer endTurn()
	parsed, err := syntax.Parse(c.Form.Get("q"))
	if err != nil {
		return err
	}
	return parsed.RefuseSlip("a probe")
}

// appendHints adds the number of hints. Their text may have values from the logs, so it goes in comments, which Prometheus does not store.
func appendHints(text []byte, hints []api.Hint) []byte {
	text = fmt.Appendf(text, "%sshardlight_query_hints %d\n", hintsHead, len(hints))
	for _, hint := range hints {
		text = fmt.Appendf(text, "# hint: %q\n", syntax.SpellHint(hint))
	}
	return text
}

// exposition writes statistics in Prometheus' text format, and reports whether that has them all.
func exposition(reply *api.Statistics) (text []byte, whole bool) {
	if reply.Truncated || len(reply.Rows)*len(reply.Functions) > maxSeries {
		return nil, false
	}
	text = []byte(scrapeHead)
	names := LabelNames(reply.By)
	for _, row := range reply.Rows {
		labels := rowLabels(row, reply.By, names)
		for _, function := range reply.Functions {
			value := row.Values[function]
			if value == nil {
				continue
			}
			text = appendLabel(append(text, "shardlight_query_value{"...), "function", strings.ToValidUTF8(function, "\uFFFD"))
			text = append(append(text, labels...), "} "...)
			text = append(strconv.AppendFloat(text, *value, 'f', -1, 64), '\n')
			if len(text) > maxScrapeBytes {
				return nil, false
			}
		}
	}
	return text, true
}

// rowLabels returns a row's labels, each after a comma. Prometheus takes an empty value for an absent one, and refuses
// any that is not UTF-8. Such a value is spelled as in a query, and the label "quoted" names it, so that no two rows are one series.
func rowLabels(row api.Row, fields, names []string) (labels []byte) {
	var quoted []string
	for i, field := range fields {
		value, ok := row.By[field]
		if !ok {
			continue
		}
		value, isQuoted := alert.LabelValue(value)
		if isQuoted {
			quoted = append(quoted, names[i])
		}
		labels = appendLabel(append(labels, ','), names[i], value)
	}
	if quoted != nil {
		labels = appendLabel(append(labels, ','), "quoted", strings.Join(quoted, ","))
	}
	if !row.Time.IsZero() {
		labels = appendLabel(append(labels, ','), "time", row.Time.Format(time.RFC3339Nano))
	}
	return labels
}

var labelEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func appendLabel(dst []byte, name, value string) []byte {
	return append(dst, name+`="`+labelEscapes.Replace(value)+`"`...)
}

// LabelNames returns the label of each field in a probe's series.
func LabelNames(fields []string) []string {
	return settings.LabelNames(fields, "function", "quoted", "time")
}
