package gen

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf16"
	"unicode/utf8"
)

// This file has the long values of the Mixed shape: stack traces, and JSON arrays of objects.

// stackStyle has formats of the service, a class, a function and a line number.
type stackStyle struct{ head, frame, tail string }

var (
	javaStack = stackStyle{"com.tollbridge.%[1]s.%[2]sException: {cause}", "\n\tat com.tollbridge.%[1]s.%[2]s.%[3]s(%[2]s.java:%[4]d)",
		"{stack}\nCaused by: java.io.IOException: {cause}{stack}\n\t... {n} more"}
	goStack = stackStyle{"goroutine {bytes} [running]:", "\nexample.com/tollbridge/%[1]s.(*%[2]s).%[3]s(0xc0{hex}, 0x{n})\n\t/src/%[1]s/%[3]s.go:%[4]d +0x%[4]x",
		"\ncreated by net/http.(*Server).Serve in goroutine 1"}
	pythonStack = stackStyle{"Traceback (most recent call last):", "\n  File \"/app/%[1]s/%[2]s.py\", line %[4]d, in %[3]s\n    return self.client.%[3]s(request)",
		"\nRuntimeError: {cause}"}
	nodeStack = stackStyle{"Error: {cause}", "\n    at async %[2]s.%[3]s (/app/dist/%[1]s/%[2]s.js:%[4]d:17)",
		"\n    at process.processTicksAndRejections (node:internal/process/task_queues:95:5)"}
)

func (a *author) stackTrace() []piece {
	var text strings.Builder
	write := func(format string) {
		if !strings.Contains(format, "%") {
			text.WriteString(format)
			return
		}
		fmt.Fprintf(&text, format, a.name, a.className(), pick(&a.wording, verbs)+title(word(&a.wording)), 20+a.wording.below(600))
	}
	write(a.stack.head)
	for range 4 + a.layout.below(16) {
		write(a.stack.frame)
	}
	write(a.stack.tail)
	return mixedVariables().compile(text.String())
}

var (
	arrayNames = strings.Fields("items results events stops response.rows changes")
	// numeric variables are written without quotes.
	numeric = map[string]bool{"n": true, "digit": true, "count": true, "money": true, "ms": true, "bytes": true, "flag": true, "fraction": true, "degrees": true, "epoch": true}
)

func members(of []attribute) string {
	var parts []string
	for _, v := range of {
		value := "{" + v.variable + "}"
		if !numeric[v.variable] {
			value = `"` + value + `"`
		}
		parts = append(parts, `"`+v.name+`":`+value)
	}
	return strings.Join(parts, ",")
}

// array lists 3 to 64 of a table's latest records, of about 250 bytes each. As in real logs, lists that are written
// at about the same time mostly agree. The table gains a record every 5 s, and one record in 8 has just changed.
func (a *author) array() []piece {
	const recordGap = 5 * time.Second
	d, told := mixedVariables(), a.someAttributes(7)
	fixed := d.compile(`{"key":"{hex}",` + members(told[:5]) + `,"detail":{` + members(told[5:]) + `},"tags":["{word}","{state}"],`)
	changing := d.compile(`"stock":{n},"ok":{flag}}`)
	table, asciiOnly := a.layout.next(), a.layout.below(3) == 0
	return []piece{{variable: func(w *writer) {
		start, count := len(w.text), 1+w.skewed(5)+w.skewed(5)+w.below(2)
		latest := int(w.now/int64(recordGap)) - w.skewed(3)
		draws, flow, at := w.random, w.flow, w.mixed.at
		w.put("[")
		for i := range count {
			if i > 0 {
				w.put(",")
			}
			w.random = newRandom(w.seed, table, uint64(latest-i))
			w.flow, w.mixed.at = ^w.random, time.Unix(0, int64(latest-i)*int64(recordGap)).UTC()
			w.render(fixed)
			if draws.below(8) == 0 {
				w.random = random(draws.next())
			}
			w.render(changing)
		}
		w.put("]")
		w.random, w.flow, w.mixed.at = draws, flow, at
		if asciiOnly {
			w.escapeFrom(start)
		}
	}}}
}

// escapeFrom rewrites the text's characters beyond ASCII as \uXXXX, as some JSON libraries do.
func (w *writer) escapeFrom(start int) {
	text := string(w.text[start:])
	w.text = w.text[:start]
	for _, r := range text {
		if r < utf8.RuneSelf {
			w.text = append(w.text, byte(r))
			continue
		}
		for _, unit := range utf16.AppendRune(make([]uint16, 0, 2), r) {
			w.put(`\u`)
			w.hex(uint64(unit>>8|unit<<8), 4)
		}
	}
}
