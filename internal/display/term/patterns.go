package term

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/api"
)

// Patterns writes a table with a header. With queries, its last column has each pattern's query in place of its text.
func (p *Printer) Patterns(patterns *api.Patterns, compared, queries bool) error {
	if p.Format == JSON {
		return p.Value(patterns)
	}
	header := []string{"count"}
	if compared {
		header = append(header, "before", "change")
	}
	if !patterns.TrendFrom.IsZero() {
		header = append(header, "trend")
	}
	if queries {
		header = append(header, "query")
	} else {
		header = append(header, "pattern")
	}
	rows := [][]string{header}
	for i := range patterns.Patterns {
		row := make([]string, len(header))
		for k, column := range header {
			row[k] = p.patternCell(&patterns.Patterns[i], column)
		}
		rows = append(rows, row)
	}
	return p.table(rows, func(column int) bool { return header[column] == "count" || header[column] == "before" })
}

func (p *Printer) patternCell(pattern *api.Pattern, column string) string {
	forEyes := p.screen.Terminal && p.Format != CSV
	number := func(n int64) string {
		if forEyes {
			return grouped(n)
		}
		return strconv.FormatInt(n, 10)
	}
	switch {
	case column == "count":
		return number(pattern.Count)
	case column == "before" && pattern.Before != nil:
		return number(*pattern.Before)
	case column == "change":
		return string(pattern.Change)
	case column == "trend" && forEyes:
		return sparkline(pattern.Trend)
	case column == "trend":
		counts := make([]string, len(pattern.Trend))
		for i, count := range pattern.Trend {
			counts[i] = number(count)
		}
		return strings.Join(counts, " ")
	case column == "query":
		return pattern.Query
	case column == "pattern":
		return pattern.Pattern
	}
	return ""
}

// sparkline draws a bar for each count. Only zero draws nothing.
func sparkline(counts []int64) string {
	bars := []rune(" ▁▂▃▄▅▆▇█")
	most, line := slices.Max(append([]int64{1}, counts...)), make([]rune, len(counts))
	for i, count := range counts {
		line[i] = bars[(max(count, 0)*8+most-1)/most]
	}
	return string(line)
}
