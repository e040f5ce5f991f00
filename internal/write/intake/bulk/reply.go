package bulk

import (
	"bufio"
	"encoding/json"
	"fmt"
)

// maxIndexBytes is the longest name that Elasticsearch gives an index. A reply
// repeats no more of one than that.
const maxIndexBytes = 255

// A saved line never changes. So an update is kept as one more line, and a
// delete, which carries nothing to keep, is the only item that ever fails.
var replies = [...]string{
	index:  `{"index":{"_index":%s,"status":201}}`,
	create: `{"create":{"_index":%s,"status":201}}`,
	update: `{"update":{"_index":%s,"status":200}}`,
	remove: `{"delete":{"_index":%s,"status":400,"error":{"type":"illegal_argument_exception","reason":"saved lines cannot be deleted"}}}`,
}

// target is what an item's reply depends on.
type target struct {
	verb  verb
	index string
}

// replyTo returns the index of an action's reply in r.replies.
func (r *Request) replyTo(a action) int32 {
	name := a.index[:min(len(a.index), maxIndexBytes)]
	at, known := r.replyIndexes[target{a.verb, name}]
	if !known {
		quoted, _ := json.Marshal(name) // a string always has a form
		at = int32(len(r.replies))
		r.replyIndexes[target{a.verb, name}] = at
		r.replies = append(r.replies, fmt.Sprintf(replies[a.verb], quoted))
	}
	return at
}

// LimitReply leaves the items out of a reply that would be longer than limit,
// if none of them failed.
func (r *Request) LimitReply(limit int) {
	size := 1 << 10 // for the headers and the start
	for _, item := range r.items {
		size += len(r.replies[item]) + 1
	}
	if size > limit && !r.failed {
		r.items = nil
	}
}

// WriteReply writes one item for each action. Fluent Bit looks for the exact
// text `"errors":false,"items":[`. Errors show when the caller flushes w.
func (r *Request) WriteReply(w *bufio.Writer) {
	fmt.Fprintf(w, `{"took":1,"errors":%t,"items":[`, r.failed)
	for i, item := range r.items {
		if i > 0 {
			_ = w.WriteByte(',')
		}
		_, _ = w.WriteString(r.replies[item])
	}
	_, _ = w.WriteString("]}\n")
}
