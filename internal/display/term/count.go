package term

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardlight/shardlight/api"
)

const (
	// absent stands for the lines that lack the field counted by.
	absent = "(none)"
	// maxValueWidth is where a histogram cuts a value short.
	maxValueWidth = 48
	// maxEmptySteps bounds the empty rows that a histogram adds.
	maxEmptySteps = 2000
)

// Count writes a count that was asked for with step and by: the total alone,
// or a row for each bucket. On a terminal the rows are a histogram.
func (p *Printer) Count(count *api.Count, step time.Duration, by string) error {
	switch {
	case p.Format == JSON:
		return p.Value(count)
	case p.Format == CSV:
		return p.countCSV(count, step, by)
	case step == 0 && by == "":
		return p.write(strconv.FormatInt(count.Total, 10) + "\n")
	}
	buckets := count.Buckets
	if p.screen.Terminal && by == "" {
		buckets = withEmptySteps(count, step)
	}
	rows := make([][]string, len(buckets))
	for i, bucket := range buckets {
		if step > 0 {
			rows[i] = append(rows[i], bucket.Time.In(p.Zone).Format(stepLayout(step)))
		}
		if bucket.Value != nil {
			rows[i] = append(rows[i], Safe(*bucket.Value))
		} else if by != "" {
			rows[i] = append(rows[i], absent)
		}
	}
	if p.screen.Terminal {
		return p.histogram(buckets, rows, by)
	}
	var b strings.Builder
	for i, row := range rows {
		fmt.Fprintf(&b, "%s\t%d\n", strings.Join(row, "\t"), buckets[i].Count)
	}
	return p.write(b.String())
}

func stepLayout(step time.Duration) string {
	if step%time.Second == 0 {
		return time.RFC3339
	}
	return "2006-01-02T15:04:05.000000Z07:00"
}

// withEmptySteps adds the steps with no lines, so that silence shows.
func withEmptySteps(count *api.Count, step time.Duration) []api.Bucket {
	from, to := count.Summary.From, count.Summary.To
	if to.Sub(from)/step > maxEmptySteps || from.Unix() < 0 {
		return count.Buckets
	}
	var all []api.Bucket
	rest := count.Buckets
	for t := from.Add(-time.Duration(from.UnixNano()) % step); t.Before(to); t = t.Add(step) {
		if len(rest) > 0 && !rest[0].Time.After(t) {
			all, rest = append(all, rest[0]), rest[1:]
		} else {
			all = append(all, api.Bucket{Time: t})
		}
	}
	return append(all, rest...)
}

func (p *Printer) histogram(buckets []api.Bucket, rows [][]string, by string) error {
	labels := make([]string, len(rows))
	labelWidth, largest := 0, int64(1)
	for i, row := range rows {
		if value := []rune(row[len(row)-1]); len(value) > maxValueWidth {
			row[len(row)-1] = string(value[:maxValueWidth-1]) + "…"
		}
		labels[i] = strings.Join(row, "  ")
		labelWidth, largest = max(labelWidth, utf8.RuneCountInString(labels[i])), max(largest, buckets[i].Count)
	}
	countWidth := len(grouped(largest))
	room := max(p.screen.Width-labelWidth-countWidth-4, 10)
	var b strings.Builder
	for i, bucket := range buckets {
		colour := blue
		if by == "level" && bucket.Value != nil {
			colour = levelStyle(*bucket.Value)
		}
		fmt.Fprintf(&b, "%-*s  %*s %s\n", labelWidth, labels[i], countWidth, grouped(bucket.Count),
			p.screen.paint(colour, bar(float64(bucket.Count)/float64(largest), room)))
	}
	return p.write(b.String())
}

// bar fills a share of width columns, in eighths. Only zero draws nothing.
func bar(share float64, width int) string {
	if share == 0 {
		return ""
	}
	eighths := max(int(share*float64(width*8)), 1)
	return strings.Repeat("█", eighths/8) + []string{"", "▏", "▎", "▍", "▌", "▋", "▊", "▉"}[eighths%8]
}

func (p *Printer) countCSV(count *api.Count, step time.Duration, by string) error {
	row := func(t, value, n string) (cells []string) {
		if step > 0 {
			cells = append(cells, t)
		}
		if by != "" {
			cells = append(cells, value)
		}
		return append(cells, n)
	}
	p.csvHeader(row("time", by, "count"))
	buckets := count.Buckets
	if step == 0 && by == "" {
		buckets = []api.Bucket{{Count: count.Total}}
	}
	for _, bucket := range buckets {
		value := absent
		if bucket.Value != nil {
			value = *bucket.Value
		}
		if err := p.csvRow(row(bucket.Time.UTC().Format(time.RFC3339Nano), value, strconv.FormatInt(bucket.Count, 10))); err != nil {
			return err
		}
	}
	return nil
}
