package term

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
)

const textTimeLayout = "2006-01-02T15:04:05.000Z07:00"

// textLine spells a line as "time level message name=value ...". A terminal
// gets the rest of a long message, such as a stack trace, indented below. A
// pipe gets one line for each line.
func (p *Printer) textLine(line *api.Line) string {
	if len(p.Fields) > 0 {
		return p.chosenText(line)
	}
	level, hasLevel := line.Fields["level"]
	if !hasLevel {
		level = "-"
	}
	message := Safe(line.Message)
	if p.screen.Terminal {
		message = strings.TrimRight(SafeLines(line.Message), "\n")
	}
	first, rest, _ := strings.Cut(message, "\n")

	var b strings.Builder
	b.WriteString(p.screen.paint(dim, line.Time.In(p.Zone).Format(textTimeLayout)))
	b.WriteString(" " + p.screen.paint(levelStyle(level), fmt.Sprintf("%-5s", Safe(level))))
	b.WriteString(" " + p.markMatches("message", first, plain))
	separator := "  "
	for _, name := range slices.Sorted(maps.Keys(line.Fields)) {
		if name == "level" {
			continue
		}
		value := Safe(line.Fields[name])
		quote := ""
		if value == "" || strings.ContainsAny(value, ` "`) {
			quote, value = `"`, strings.ReplaceAll(value, `"`, `\"`)
		}
		b.WriteString(separator + p.screen.paint(dim, Safe(name)+"=") + quote + p.markMatches(name, value, cyan) + quote)
		separator = " "
	}
	for more := range strings.Lines(rest) {
		b.WriteString("\n    " + p.markMatches("message", strings.TrimSuffix(more, "\n"), plain))
	}
	return b.String()
}

// chosenText spells only the chosen values, with tabs between them.
func (p *Printer) chosenText(line *api.Line) string {
	values := make([]string, len(p.Fields))
	for i, name := range p.Fields {
		if name == "time" {
			values[i] = p.screen.paint(dim, line.Time.In(p.Zone).Format(textTimeLayout))
		} else {
			values[i] = p.markMatches(name, Safe(column(line, name)), plain)
		}
	}
	return strings.Join(values, "\t")
}

// column returns a chosen value. A field named id or shard wins over the line's own.
func column(line *api.Line, name string) string {
	if value, ok := line.Fields[name]; ok {
		return value
	}
	switch name {
	case "time":
		return line.Time.UTC().Format(time.RFC3339Nano)
	case "message":
		return line.Message
	case "id":
		return line.ID
	case "shard":
		return strconv.Itoa(line.Shard)
	}
	return ""
}

// markMatches paints text that is already safe.
func (p *Printer) markMatches(field, text string, rest style) string {
	if !p.screen.Colour {
		return text
	}
	var b strings.Builder
	at := 0
	for _, span := range p.Highlight.Spans(field, text) {
		b.WriteString(p.screen.paint(rest, text[at:span.Start]) + p.screen.paint(marked, text[span.Start:span.End]))
		at = span.End
	}
	return b.String() + p.screen.paint(rest, text[at:])
}
