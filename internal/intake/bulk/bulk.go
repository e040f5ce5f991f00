// Package bulk decodes Elasticsearch's _bulk requests: lines that alternate
// between an action and its document.
//
//	{"create":{"_index":"logs","_id":"7"}}
//	{"@timestamp":"2027-01-05T10:00:00Z","message":"hello"}
package bulk

import (
	"bufio"
	"fmt"

	"github.com/shardlight/shardlight/internal/intake/normal"
	"github.com/shardlight/shardlight/internal/intake/scan"
)

// verb is what an item asks for.
type verb uint8

const (
	index verb = iota
	create
	update
	remove
)

var verbs = map[string]verb{"index": index, "create": create, "update": update, "delete": remove}

// A saved line never changes. So an update is kept as one more line, and a
// delete, which carries nothing to keep, is the only item that ever fails.
var replies = [...]string{
	index:  `{"index":{"status":201}}`,
	create: `{"create":{"status":201}}`,
	update: `{"update":{"status":200}}`,
	remove: `{"delete":{"status":400,"error":{"type":"illegal_argument_exception","reason":"saved lines cannot be deleted"}}}`,
}

// Request is one _bulk request.
type Request struct {
	// Index is the index that the path names, if any.
	Index string

	items     []verb
	anonymous bool // some item has no _id
	failed    bool
}

type action struct {
	verb      verb
	index, id string
}

// Decode adds each document as a record.
func (r *Request) Decode(b *normal.Builder, body string) error {
	r.items = r.items[:0]
	var current action
	var currentText string
	wantDocument := false
	for text := range normal.Lines(body) {
		if wantDocument {
			r.anonymous = r.anonymous || current.id == ""
			if AddDocument(b, text, current.index, current.id); b.Stopped() {
				return nil
			}
			wantDocument = false
			continue
		}
		if text != currentText { // with no _id, every action is the same
			next, ok := parseAction(text, r.Index, &b.Arena)
			if !ok && len(r.items) == 0 {
				return fmt.Errorf(`the first line is not an action, such as {"create":{}}: %.60q`, text)
			}
			if !ok {
				// A document with a raw newline in it. Its rest is kept as a line.
				AddDocument(b, text, current.index, current.id)
				continue
			}
			current, currentText = next, text
		}
		r.items = append(r.items, current.verb)
		wantDocument = current.verb != remove
		r.failed = r.failed || current.verb == remove
	}
	if wantDocument {
		r.items = r.items[:len(r.items)-1] // an item that is not acknowledged gets sent again
	}
	return nil
}

// Identified reports whether every document so far had an _id.
func (r *Request) Identified() bool { return !r.anonymous }

// AddDocument adds one document as a record.
func AddDocument(b *normal.Builder, text, index, id string) {
	if !b.AddJSON(text) {
		b.SetMessage(text)
	}
	if index != "" {
		b.Add("_index", index)
	}
	if id != "" {
		b.Add("_id", id)
	}
	b.End()
}

func parseAction(text, defaultIndex string, arena *scan.Arena) (a action, ok bool) {
	j := scan.NewJSON(text, arena)
	if !j.Enter('{') {
		return a, false
	}
	a.index = defaultIndex
	a.verb, ok = verbs[j.Key()]
	for more := j.Enter('{'); more; more = j.More('}') {
		switch key, value := j.Key(), j.Text(); key {
		case "_index":
			a.index = value
		case "_id":
			a.id = value
		}
	}
	return a, ok && !j.More('}') && j.Done()
}

// WriteReply writes one item for each action. Fluent Bit looks for the exact
// text `"errors":false,"items":[`. Errors show when the caller flushes w.
func (r *Request) WriteReply(w *bufio.Writer) {
	fmt.Fprintf(w, `{"took":1,"errors":%t,"items":[`, r.failed)
	for i, item := range r.items {
		if i > 0 {
			_ = w.WriteByte(',')
		}
		_, _ = w.WriteString(replies[item])
	}
	_, _ = w.WriteString("]}\n")
}
