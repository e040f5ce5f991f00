package bulk

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// These are the longest index name and ID that Elasticsearch takes. A reply repeats no more of one than that.
const maxIndexBytes, maxIDBytes = 255, 512

// madeUpIDBytes is the most that the ID takes which a reply gives to an item that has none.
const madeUpIDBytes = 20

// A saved line never changes. So an update is kept as one more line, and a
// delete, which carries nothing to keep, is the only item that ever fails.
// Each reply goes on with the item's ID.
var replies = [...]string{
	index:  `{"index":{"_index":%s,"status":201,"result":"created","_id":`,
	create: `{"create":{"_index":%s,"status":201,"result":"created","_id":`,
	update: `{"update":{"_index":%s,"status":200,"result":"updated","_id":`,
	remove: `{"delete":{"_index":%s,"status":400,"error":{"type":"illegal_argument_exception","reason":"saved lines cannot be deleted"},"_id":`,
}

// item is the reply to one action.
type item struct {
	reply   int32 // its index in Request.replies
	idBytes int32 // of Request.ids, or 0 if it has no ID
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

// addItem copies the ID, since the body is freed before the reply is written.
func (r *Request) addItem(reply int32, id string) {
	before := len(r.ids)
	if id != "" {
		r.ids = scan.AppendQuoted(r.ids, id[:min(len(id), maxIDBytes)])
	}
	r.items = append(r.items, item{reply, int32(len(r.ids) - before)})
}

// LimitReply leaves the items out of a reply that would be longer than limit,
// if none of them failed.
func (r *Request) LimitReply(limit int) {
	size := 1 << 10 // for the headers and the start
	for _, item := range r.items {
		size += len(r.replies[item.reply]) + cmp.Or(int(item.idBytes), madeUpIDBytes) + len("}},")
	}
	if size > limit && !r.failed {
		r.items = nil
	}
}

// WriteReply writes one item for each action. Fluent Bit looks for the exact
// text `"errors":false,"items":[`. Errors show when the caller flushes w.
func (r *Request) WriteReply(w *bufio.Writer) {
	fmt.Fprintf(w, `{"took":1,"errors":%t,"items":[`, r.failed)
	ids, madeUp := r.ids, append(make([]byte, 0, madeUpIDBytes), `"`+rand.Text()[:10]...)
	for i, item := range r.items {
		if i > 0 {
			_ = w.WriteByte(',')
		}
		id := ids[:item.idBytes]
		ids = ids[item.idBytes:]
		if len(id) == 0 {
			id = append(strconv.AppendInt(madeUp, int64(i), 10), '"')
		}
		_, _ = w.WriteString(r.replies[item.reply])
		_, _ = w.Write(id)
		_, _ = w.WriteString("}}")
	}
	_, _ = w.WriteString("]}\n")
}
