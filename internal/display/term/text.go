package term

import (
	"strings"
)

const textTimeLayout = "2006-01-02T15:04:05.000Z07:00"

// textLine spells a line as "time [cluster] level message name=value ...". A terminal
// gets the rest of a long message, such as a stack trace, indented below. A
// pipe gets one line for each line.
func (p *Printer) textLine(line *logLine) {
	if len(p.Fields) > 0 {
		p.chosenText(line)
		return
	}
	level, hasLevel := line.field("level")
	level = Safe(level)
	if !hasLevel {
		level = "-"
	}
	message := Safe(line.message)
	if p.screen.Terminal {
		message = strings.TrimRight(SafeLines(line.message), "\n")
	}
	first, rest, _ := strings.Cut(message, "\n")
	padding := "      "[min(len(level), 5):]
	p.put(p.textTime(line), " ")
	if line.cluster != "" {
		p.put("[", Safe(line.cluster), "] ")
	}
	p.put(p.screen.paint(levelStyle(level), level), padding, p.markMatches("message", first, plain))

	separator := "  "
	for _, i := range line.byName() {
		name, value := line.fields[i].name, line.fields[i].value
		if name == "level" {
			continue
		}
		p.row = append(p.row, separator...)
		p.textField(name, Safe(value))
		separator = " "
	}
	for more := range strings.Lines(rest) {
		p.put("\n    ", p.markMatches("message", strings.TrimSuffix(more, "\n"), plain))
	}
}

func (p *Printer) textField(name, value string) {
	if p.screen.Colour {
		p.put(p.screen.paint(dim, Safe(name)+"="))
	} else {
		p.row = append(append(p.row, Safe(name)...), '=')
	}
	if value == "" || strings.IndexByte(value, ' ') >= 0 || strings.IndexByte(value, '"') >= 0 {
		p.put(`"`, p.markMatches(name, strings.ReplaceAll(value, `"`, `\"`), cyan), `"`)
	} else {
		p.put(p.markMatches(name, value, cyan))
	}
}

// chosenText spells only the chosen values, with tabs between them.
func (p *Printer) chosenText(line *logLine) {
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

func (p *Printer) textTime(line *logLine) string {
	return p.screen.paint(dim, line.time.In(p.Zone).Format(textTimeLayout))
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
