package parse

import (
	"strings"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// trace recognises the lines that continue the one before by their look alone:
// those indented under a timed line, the rest of a JSON object, and the parts
// of a Java, Python, Go, .NET, Ruby or JavaScript stack trace.
type trace struct {
	timed    bool // the first line has a time of its own
	frames   bool // a stack trace has begun
	python   bool // inside a traceback, which its exception ends
	golang   bool
	document bool   // a JSON object, printed over several lines
	indent   string // of the document's first and last line
	closed   bool
}

func newTrace(head *entry) trace {
	if head.timed && !strings.HasSuffix(head.text, "{") && head.text != "" && head.text[0] < 'A' {
		return trace{timed: true} // A short cut: no trace or document starts so.
	}
	python := strings.HasPrefix(head.text, pythonHeader)
	golang := startsGoTrace(head.text)
	indent, opens := strings.CutSuffix(head.text, "{")
	if opens && strings.TrimSpace(indent) == "[" {
		indent = ""
	}
	return trace{timed: head.timed || isOtherHead(head), python: python, golang: golang, frames: python || golang, document: opens && normal.Blank(indent), indent: indent}
}

const pythonHeader = "Traceback (most recent call last):"

func startsGoTrace(text string) bool {
	return strings.HasPrefix(text, "panic: ") || strings.HasPrefix(text, "fatal error: ") || strings.HasPrefix(text, "goroutine ") && strings.HasSuffix(text, "]:")
}

// takes reports whether text, which follows some blank lines, belongs to the trace.
func (t *trace) takes(text string, blanks int) bool {
	if t.closed || blanks > 1 || text == "" {
		return false
	}
	if t.document {
		closing, closes := strings.CutPrefix(text, t.indent+"}")
		t.closed = closes && !strings.HasSuffix(closing, "{") // "}, {" goes on to an array's next object.
		return closes || len(text) > len(t.indent) && normal.Blank(text[:len(t.indent)+1])
	}
	if text[0] == ' ' || text[0] == '\t' {
		t.frames = t.frames || isFrame(text)
		return t.frames || t.timed
	}
	switch {
	case t.python:
		t.python = false
		return blanks == 0
	case strings.HasPrefix(text, pythonHeader):
		t.python = t.timed && !t.frames || t.frames && blanks > 0
		t.frames = true
		return t.python
	case hasAnyPrefix(text, "Caused by: ", "During handling of the above exception", "The above exception was the direct cause"):
		t.frames = true
		return true
	case strings.HasPrefix(text, "goroutine ") && strings.HasSuffix(text, "]:"):
		t.golang, t.frames = true, true
		return true
	case t.golang:
		return isGoCall(text) || hasAnyPrefix(text, "created by ", "[signal ", "exit status ", "runtime stack:", "...")
	}
	return t.timed && !t.frames && isException(text)
}

func isFrame(text string) bool {
	return isIndented(text) && hasAnyPrefix(strings.TrimLeft(text, " \t"), "at ", `File "`, "from /")
}

// isGoCall recognises main.(*T).run(0x1, {0x2, 0x3}).
func isGoCall(text string) bool {
	name, _, found := strings.Cut(text, "(")
	return found && strings.HasSuffix(text, ")") && !strings.Contains(name, " ")
}

// isException recognises "java.io.IOException: closed" and "TypeError: no".
func isException(text string) bool {
	end := 0
	for end < len(text) && text[end] != ':' {
		if text[end] == ' ' {
			return false
		}
		end++
	}
	name := text[:end]
	return strings.HasSuffix(name, "Exception") || strings.HasSuffix(name, "Error") || strings.HasSuffix(name, "Throwable")
}

func hasAnyPrefix(text string, prefixes ...string) bool {
	for _, prefix := range prefixes {
		if strings.HasPrefix(text, prefix) {
			return true
		}
	}
	return false
}
