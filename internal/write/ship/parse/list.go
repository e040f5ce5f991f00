package parse

import (
	"regexp"
	"strings"
)

// An indented document that is too long to be one event is mostly one array of records. Those are
// then read one by one, and Carry.InList is set until the document ends. Unless the list's name shows
// them to be log records, they do not take their own times.

var (
	// opensList matches a line that opens an array and its first record together, as in `"Records" : [ {`.
	opensList = regexp.MustCompile(`^\s*(?:"(?:[^"\\]|\\.)*"\s*:\s*)?\[\s*\{$`)
	// listName matches the name of the list whose first record a text ends with the start of.
	listName = regexp.MustCompile(`("(?:[^"\\\n]|\\.)*"\s*:)\s*\[\s*\{[^\n]*$`)
	// onlyWrapper matches the text before a first record, if that has no other member.
	onlyWrapper = regexp.MustCompile(`^\s*\{\s*(?:"(?:[^"\\]|\\.)*"\s*:\s*\[)?$`)
)

// partsRecords recognises the line that ends one record and begins the next.
func partsRecords(text string) bool {
	text = strings.TrimLeft(text, " \t")
	return text == "}, {" || text == "},{"
}

// onlyCloses reports whether a line has nothing but closing brackets and commas.
func onlyCloses(text string) bool { return strings.Trim(text, "]}, \t") == "" }

func indentOf(text string) string { return text[:len(text)-len(strings.TrimLeft(text, " \t"))] }

// sharesOpening reports whether a line begins a listed record after something else.
func (p *Parser) sharesOpening(text string) bool {
	return p.in.Carry.InList && (partsRecords(text) || opensList.MatchString(text))
}

// findList looks through the lines between two offsets for the outermost array of objects that is
// still open after them. It returns the offset of the line on which its first record begins, or -1.
func (p *Parser) findList(start, end int) (first int) {
	first = -1
	var e entry
	previous, depth := "", 0
	for next, ok := start, true; next < end && ok; {
		at := next
		next, ok = p.read(at, &e)
		text, indent := e.written, len(indentOf(e.written))
		if indent == len(text) {
			continue
		}
		if indent <= depth && !partsRecords(text) {
			first = -1
		}
		switch {
		case first >= 0:
		case opensList.MatchString(text):
			first, depth = at, indent
		case text[indent] == '{' && strings.HasSuffix(previous, "["):
			first, depth = at, len(indentOf(previous))
		}
		previous = text
	}
	return first
}

// gatherList is gather for a document whose records begin at first. What stands before them is a line
// of its own, unless it only names them.
func (p *Parser) gatherList(head *entry, start, first int, next *entry) (end, after int, ok bool) {
	p.in.Carry.InList = true
	p.in.Carry.InData = false
	end, _ = p.read(start, head)
	if first == start {
		return p.gather(head, start, end, next)
	}
	before := []string{head.text}
	for end < first {
		end, _ = p.read(end, next)
		before = append(before, next.written)
	}
	head.text = strings.TrimRight(strings.Join(before, "\n"), " \t\n")
	p.read(first, next)
	if name := listName.FindStringSubmatch(head.text + "\n" + next.written); name != nil {
		isNamed, isExport := p.judgeWrapper("{" + name[1])
		p.in.Carry.InData = !isNamed && !isExport
	}
	if onlyWrapper.MatchString(head.text) && (!p.in.Carry.InData || strings.TrimSpace(head.text) == "{") {
		head.text = ""
	}
	after, ok = p.read(end, next)
	return end, after, ok
}

// passListEnd blanks a line that only closes the list or what is around it, and notes where the document ends.
func (p *Parser) passListEnd(head *entry) {
	if !p.in.Carry.InList || strings.TrimSpace(head.text) == "" {
		return
	}
	p.in.Carry.InList = isIndented(head.written) || p.sharesOpening(head.written)
	if onlyCloses(head.text) {
		head.text = ""
	}
}
