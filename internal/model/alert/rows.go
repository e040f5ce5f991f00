package alert

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// maxTextBytes bounds a label or a value. A longer one is cut.
const maxTextBytes = 512

// AnswerOf turns the reply to a rule's run into alerts' rows. A reply that is not complete is an error, since
// a missing shard can take a row away, and can as well make one: of a count that is too low.
func AnswerOf(rule settings.Alert, at time.Time, reply *api.Statistics) (Answer, error) {
	answer := Answer{At: at, Truncated: reply.Truncated, Datasets: reply.Summary.Datasets, Hints: reply.Summary.Hints}
	if summary := reply.Summary; summary.Status != api.Complete {
		return answer, errors.New(Incomplete(summary))
	}
	for _, cluster := range reply.Summary.Clusters {
		answer.Clusters = append(answer.Clusters, cluster.Name)
	}
	q, err := syntax.Parse(syntax.Unambiguous(rule.Query))
	if err != nil {
		return answer, err
	}
	var columns []string
	for _, function := range reply.Functions {
		columns = append(columns, strings.TrimRight(function, "()"))
	}
	labelNames, err := rule.GroupLabels(reply.By)
	if err != nil {
		return answer, err
	}
	valueNames, stated := settings.LabelNames(columns, settings.SummaryAnnotation, settings.LinesAnnotation), rule.Labels.Map()
	seen := map[string]bool{}
	for _, row := range reply.Rows {
		labels, values := labelsOf(row, reply.By, labelNames), valuesOf(row, reply.Functions, valueNames)
		if q.Aggregate == nil && values[valueNames[0]] == "0" { // A query with no stats fires if any line matches.
			continue
		}
		group := fingerprint(labels)
		if seen[group] {
			return answer, errors.New("two rows are of one group: keep every field that the rows go by")
		}
		seen[group] = true
		maps.Copy(labels, stated)
		labels[settings.NameLabel], labels[settings.RoleLabel] = rule.Name, rule.Role
		lines, suffix := linesOf(q, row)
		link := url.Values{
			"q": {lines}, "dataset": {strings.Join(answer.Datasets, ",")},
			"from": {at.Add(-time.Duration(rule.Over)).Format(time.RFC3339Nano)}, "to": {at.Format(time.RFC3339Nano)},
		}
		if rule.Cluster != "" { // A remote refuses the name of a dataset that only this cluster may read.
			link.Del("dataset")
			link.Set("cluster", rule.Cluster)
		}
		answer.Rows = append(answer.Rows, api.Alert{Labels: labels, Values: values, Link: "?" + link.Encode() + suffix})
	}
	return answer, nil
}

// Incomplete says what an answer that is not complete lacks.
func Incomplete(s api.Summary) string {
	text := fmt.Sprintf("the answer is %s: %d of %d shards are missing", s.Status, len(s.Missing), s.Shards())
	if len(s.Missing) > 0 {
		text += fmt.Sprintf("; %s: %s", s.Missing[0].Name(), s.Missing[0].Reason)
	}
	return text
}

// LabelValue spells a value as in a query if it cannot be a label's as it is: an empty one counts as absent, and all must be UTF-8.
func LabelValue(value string) (_ string, quoted bool) {
	if value == "" || !utf8.ValidString(value) {
		return query.Quote(value), true
	}
	return value, false
}

func labelsOf(row api.Row, fields, names []string) map[string]string {
	labels := map[string]string{}
	for i, field := range fields {
		value, ok := row.By[field]
		if !ok {
			continue
		}
		value, quoted := LabelValue(value)
		if quoted {
			labels[settings.QuotedLabel] = strings.TrimPrefix(labels[settings.QuotedLabel]+","+names[i], ",")
		}
		labels[names[i]] = clip(value)
		if len(value) > maxTextBytes { // Two long values that start alike are still two groups.
			labels[names[i]] += strconv.FormatUint(xxh3.HashString(value), 16)
		}
	}
	return labels
}

func valuesOf(row api.Row, functions, names []string) map[string]string {
	values := map[string]string{}
	for i, function := range functions {
		if number := row.Values[function]; number != nil {
			values[names[i]] = strconv.FormatFloat(*number, 'f', -1, 64)
		} else if text := row.Texts[function] + strings.Join(row.Lists[function], ", "); text != "" {
			values[names[i]] = clip(text)
		}
	}
	return values
}

// clip returns UTF-8 that shares no memory with the text.
func clip(text string) string {
	if len(text) > maxTextBytes {
		return strings.ToValidUTF8(text[:maxTextBytes], "") + "…"
	}
	return strings.Clone(strings.ToValidUTF8(text, "\uFFFD"))
}

// linesOf returns the query for the lines of a row's group, or for all the rule's lines if that would be too long for a link.
// A filter also matches inside arrays, and the exact query is slow. So suffix may pass the group to the page, which looks whether it needs that.
// It also tells the page how many lines were counted, and whether the query may find others.
func linesOf(q *syntax.Query, row api.Row) (lines, suffix string) {
	own, err := q.LinesOfRow(row.By, "", false)
	if q.Aggregate == nil {
		own, err = syntax.RowLines{Query: q.LinesSource(), Count: "count()"}, nil
	}
	if n := row.Values[own.Count]; n != nil {
		suffix = fmt.Sprintf("&counted=%.0f", *n)
	}
	inexact, group := own.Caveat != "", ""
	switch longest := 2*len(q.Source) + 2*maxTextBytes; {
	case err != nil || len(own.Query) > longest:
		lines, inexact = q.LinesSource(), true
	case own.Exact.Query != "" && len(own.Values) > 0:
		values, _ := json.Marshal(own.Values) // They are strings.
		lines, group = own.Query, groupParameter+url.QueryEscape(string(values))
	case own.Exact.Query != "" && own.Values == nil && len(own.Exact.Query) <= longest:
		lines, inexact = own.Exact.Query, inexact || own.Exact.Caveat != ""
	default:
		lines, inexact = own.Query, inexact || own.Exact.Query != "" && own.Values == nil
	}
	if inexact {
		suffix += "&inexact=1"
	}
	return lines, suffix + group
}

const groupParameter = "&group="
