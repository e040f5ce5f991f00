package explore

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// logMapping is a replica.LogMapping.
type logMapping interface {
	Incarnation() msg.Incarnation
	Resume(msg.Cursor) line.Pos
	Holding(msg.Cursor) (line.Pos, bool)
	Held(time.Duration) []msg.Cursor
}

// holding is logs.Holding, which allows for a repair before the replica's first milestone.
// A prefix of the log itself needs no such allowance while all of its batches are in their places.
func holding(log *store.Snapshot, logs logMapping, prefix msg.Cursor) (by line.Pos, known bool) {
	by, known = logs.Holding(prefix)
	if known && 0 < prefix.Pos && prefix.Pos < by && logs.Resume(prefix) == prefix.Pos && log.Unbroken(prefix.Pos) {
		by = prefix.Pos
	}
	return by, known
}

// resumeAt returns how much of a log some bookmarks have passed.
func resumeAt(logs logMapping, bookmarks []msg.Cursor, end line.Pos) (at line.Pos) {
	for _, bookmark := range bookmarks {
		at = max(at, min(logs.Resume(bookmark), end))
	}
	return at
}

// indexOfLog returns the index of the bookmark that is in the same log as another, or -1.
func indexOfLog(bookmarks []msg.Cursor, other msg.Cursor) int {
	return slices.IndexFunc(bookmarks, func(m msg.Cursor) bool { return m.Incarnation == other.Incarnation })
}

// bookmarksAtEnd returns the bookmarks of a reader that has passed all of a log, and so the prefixes of its peers' that it holds.
func bookmarksAtEnd(logs logMapping, end line.Pos, peers []msg.Cursor) []msg.Cursor {
	bookmarks := append([]msg.Cursor{{Incarnation: logs.Incarnation(), Pos: end}}, peers...)
	slices.SortFunc(bookmarks[1:], func(a, b msg.Cursor) int { return cmp.Compare(b.Incarnation, a.Incarnation) })
	return bookmarks
}

// bookmarks returns the tail's bookmarks once it has taken the reply. The peers' count
// only if it has then passed all of this log, which holds those prefixes.
func (j *tailJob) bookmarks() []msg.Cursor {
	bookmarks := []msg.Cursor{{Incarnation: j.logs.Incarnation(), Pos: j.at}}
	if !j.reply.More {
		bookmarks = bookmarksAtEnd(j.logs, j.at, j.peers)
	}
	current := len(bookmarks)
	for _, old := range j.from {
		i := indexOfLog(bookmarks, old)
		switch {
		case i > 0:
			bookmarks[i].Pos = max(bookmarks[i].Pos, old.Pos)
		case i < 0 && current < replicas && j.logs.Resume(old) == 0:
			bookmarks = append(bookmarks, old) // it may be the only one for its log
		}
	}
	return bookmarks[:min(len(bookmarks), maxBookmarks)]
}
