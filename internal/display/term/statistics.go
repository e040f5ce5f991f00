package term

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardlight/shardlight/api"
)

// Statistics writes a table with a header.
func (p *Printer) Statistics(stats *api.Statistics, step time.Duration) error {
	if p.Format == JSON {
		return p.Value(stats)
	}
	header := slices.Clone(stats.By)
	for _, function := range stats.Functions {
		header = append(header, function)
		if len(stats.Rows) > 0 && stats.Rows[0].Before != nil {
			header = append(header, function+" before")
		}
	}
	values := len(header) - len(stats.By)
	if step > 0 {
		header = slices.Insert(header, 0, "time")
	}
	if len(header) == 0 {
		return nil
	}
	rows := [][]string{header}
	for _, row := range stats.Rows {
		rows = append(rows, p.statisticsRow(stats, row, step))
	}
	return p.table(rows, func(column int) bool { return column >= len(header)-values })
}

// table writes rows, of which the first is the header. On a terminal its columns are aligned, and elsewhere tabs part them.
func (p *Printer) table(rows [][]string, isNumber func(column int) bool) error {
	if p.Format == CSV {
		p.csvHeader(rows[0])
		for _, row := range rows[1:] {
			if err := p.csvRow(row); err != nil {
				return err
			}
		}
		return nil
	}
	for _, row := range rows {
		for i := range row {
			row[i] = Safe(row[i])
		}
	}
	separator := "\t"
	if p.screen.Terminal {
		align(rows, isNumber)
		separator = "  "
	}
	var b strings.Builder
	for _, row := range rows {
		b.WriteString(strings.Join(row, separator) + "\n")
	}
	return p.write(b.String())
}

func (p *Printer) statisticsRow(stats *api.Statistics, row api.Row, step time.Duration) (cells []string) {
	if step > 0 && p.Format == CSV {
		cells = append(cells, row.Time.UTC().Format(time.RFC3339Nano))
	} else if step > 0 {
		cells = append(cells, row.Time.In(p.Zone).Format(stepLayout(step)))
	}
	for _, name := range stats.By {
		value, ok := row.By[name]
		if !ok {
			value = absent
		}
		cells = append(cells, value)
	}
	for _, function := range stats.Functions {
		cells = append(cells, p.result(&row.Results, function))
		if row.Before != nil {
			cells = append(cells, p.result(row.Before, function))
		}
	}
	return cells
}

// result spells a function's result, of any kind.
func (p *Printer) result(results *api.Results, function string) string {
	if text, ok := results.Texts[function]; ok {
		return text
	}
	list, ok := results.Lists[function]
	if !ok {
		return p.statistic(results.Values[function])
	}
	if slices.Contains(results.More, function) {
		list = append(slices.Clip(list), "…")
	}
	return strings.Join(list, ", ")
}

// statistic spells a function's value. A terminal gets at most three decimals of a number above 1.
func (p *Printer) statistic(value *float64) string {
	if value == nil {
		return ""
	}
	text := strconv.FormatFloat(*value, 'f', -1, 64)
	whole, decimals, _ := strings.Cut(text, ".")
	if p.screen.Terminal && p.Format != CSV && len(decimals) > 3 && strings.Trim(whole, "-0") != "" {
		return strconv.FormatFloat(*value, 'f', 3, 64)
	}
	return text
}

// align pads the cells of each column to one width. Text in the last column needs none.
func align(rows [][]string, isNumber func(column int) bool) {
	for column := range rows[0] {
		width := 0
		for _, row := range rows {
			width = max(width, min(utf8.RuneCountInString(row[column]), 2*maxValueWidth))
		}
		if !isNumber(column) && column == len(rows[0])-1 {
			return
		}
		if !isNumber(column) {
			width = -width
		}
		for _, row := range rows {
			row[column] = fmt.Sprintf("%*s", width, row[column])
		}
	}
}
