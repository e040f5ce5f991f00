// Package bulk decodes Elasticsearch's _bulk requests: lines that alternate
// between an action and its document.
//
//	{"create":{"_index":"logs","_id":"7"}}
//	{"@timestamp":"2027-01-05T10:00:00Z","message":"hello"}
package bulk

import (
	"encoding/json"
	"fmt"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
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

// Request is one _bulk request.
type Request struct {
	// Index is the index that the path names, if any.
	Index string

	items        []item
	ids          []byte // the items' IDs, quoted, one after another
	replies      []string
	replyIndexes map[target]int32
	anonymous    bool // some item has no _id
	failed       bool
}

type action struct {
	verb       verb
	index, id  string
	hasMembers bool
	extended   bool // the line has further members, which mean nothing
}

// Decode adds each document as a record.
func (r *Request) Decode(b *normal.Builder, body string) error {
	const usualItemBytes = 256
	r.items, r.ids, r.replies, r.replyIndexes = make([]item, 0, len(body)/usualItemBytes), r.ids[:0], r.replies[:0], map[target]int32{}
	var current action
	var currentText string
	var reply int32
	wantDocument, lastDocument := false, ""
	for rest := body; ; {
		var text string
		var afterBlank bool
		text, rest, afterBlank = normal.NextLine(rest)
		if text == "" && (!wantDocument || !afterBlank) {
			break
		}
		if wantDocument {
			r.anonymous = r.anonymous || current.id == ""
			absent := text == "" || startsNextItem(text, rest, afterBlank, &b.Arena)
			document := text
			if absent {
				b.Regroup() // the base rules take the next action for the document
				document = "{}"
			} else if current.verb == update {
				b.Unwrap("doc")
			}
			AddDocument(b, document, current.index, current.id)
			if b.Stopped() {
				return nil
			}
			wantDocument, lastDocument = false, document
			if !absent || text == "" {
				continue
			}
		}
		if text != currentText { // with no _id, every action is the same
			next, ok := parseAction(text, r.Index, &b.Arena)
			if !ok && len(r.items) == 0 {
				return fmt.Errorf(`the first line is not an action, such as {"create":{}}: %.60q`, text)
			}
			if !ok {
				// The line is kept. It has the last item's ID only if it is the rest of a document with a raw newline in it.
				id := current.id
				if id != "" && (current.verb == remove || json.Valid([]byte(lastDocument))) {
					b.Regroup()
					id, lastDocument = "", "{}"
				}
				AddDocument(b, text, current.index, id)
				continue
			}
			if next.extended {
				b.Regroup() // the base rules take such a line for a document
			}
			if currentText == "" || next.verb != current.verb || next.index != current.index {
				reply = r.replyTo(next)
			}
			current, currentText = next, text
		}
		r.addItem(reply, current.id)
		wantDocument = current.verb != remove
		r.failed = r.failed || current.verb == remove
	}
	if wantDocument {
		r.items = r.items[:len(r.items)-1] // an item that is not acknowledged gets sent again
	}
	return nil
}

// startsNextItem reports whether the line that stands in a document's place is the next action, so that the document
// is blank or absent. A document may look like an action, but then no document follows it, and after a blank line it must have members, but no ID or index.
func startsNextItem(text, rest string, afterBlank bool, arena *scan.Arena) bool {
	a, ok := parseAction(text, "", arena)
	if !ok {
		return false
	}
	following, _, _ := normal.NextLine(rest)
	_, isAction := parseAction(following, "", arena)
	return following != "" && !isAction || afterBlank && (a.id != "" || a.index != "" || !a.hasMembers)
}

// Identified reports whether every document so far had an _id.
func (r *Request) Identified() bool { return !r.anonymous }

// AddDocument adds one document as a record.
func AddDocument(b *normal.Builder, text, index, id string) {
	b.AddDocument(text)
	b.SetTimeName("@timestamp")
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
	if !ok {
		return a, false
	}
	for more := j.Enter('{'); more; more = j.More('}') {
		a.hasMembers = true
		switch key, value := j.Key(), j.Text(); key {
		case "_index":
			a.index = value
		case "_id":
			a.id = value
		}
	}
	for j.More('}') {
		j.Key()
		j.Raw()
		a.extended = true
	}
	return a, j.Done()
}
