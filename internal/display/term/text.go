package term

import (
	"strings"

	"github.com/shardlight/shardlight/api"
)

const textTimeLayout = "2006-01-02T15:04:05.000Z07:00"

// textLine spells a line as "time level message name=value ...". A terminal
// gets the rest of a long message, such as a stack trace, indented below. A
// pipe gets one line for each line.
func (p *Printer) textLine(line *api.Line) {
	if len(p.Fields) > 0 {
		p.chosenText(line)
		return
	}
	level, hasLevel := line.Fields["level"]
	level = Safe(level)
	if !hasLevel {
		level = "-"
	}
	message := Safe(line.Message)
	if p.screen.Terminal {
		message = strings.TrimRight(SafeLines(line.Message), "\n")
	}
	first, rest, _ := strings.Cut(message, "\n")
	padding := "      "[min(len(level), 5):]
	p.put(p.textTime(line), " ", p.screen.paint(levelStyle(level), level), padding, p.markMatches("message", first, plain))

	separator := "  "
	for _, name := range p.sortedNames(line) {
		if name == "level" {
			continue
		}
		value, quote := Safe(line.Fields[name]), ""
		if value == "" || strings.Contains(value, " ") || strings.Contains(value, `"`) {
			quote, value = `"`, strings.ReplaceAll(value, `"`, `\"`)
		}
		p.put(separator, p.screen.paint(dim, Safe(name)+"="), quote, p.markMatches(name, value, cyan), quote)
		separator = " "
	}
	for more := range strings.Lines(rest) {
		p.put("\n    ", p.markMatches("message", strings.TrimSuffix(more, "\n"), plain))
	}
}

// chosenText spells only the chosen values, with tabs between them.
func (p *Printer) chosenText(line *api.Line) {
	for i, name := range p.Fields {
		if i > 0 {
			p.put("\t")
		}
		if name == "time" {
			p.put(p.textTime(line))
		} else {
			p.put(p.markMatches(name, Safe(column(line, name)), plain))
		}
	}
}

func (p *Printer) textTime(line *api.Line) string {
	return p.screen.paint(dim, line.Time.In(p.Zone).Format(textTimeLayout))
}

// column returns a chosen value. A field named id or shard wins over the line's own.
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
