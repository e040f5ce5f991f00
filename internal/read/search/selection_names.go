package search

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
)

// A delete also looks in the names of fields, and a search does not. So a selection first
// lists the names in its range, and then searches for the lines that have a matching one too.

// maxWidenedNames bounds the names that are added to a search.
const maxWidenedNames = 1024

// widen adds to the selection's plan the names that its filter matches.
func (s *Selection) widen(c *Call) error {
	if err := c.Admit(4*nameset.MaxBytes, false); err != nil {
		return err
	}
	lister := &nameLister{request: msg.ListFields{From: c.From, To: c.To, Limit: api.MaxFieldsLimit}, lacking: c.Shards, filter: s.Filter}
	group := c.NewGroup()
	if err := group.Await(group.AskAll(lister)); err != nil {
		return err
	}
	if lister.lacking > 0 {
		return fmt.Errorf("%w: shards missing: %d", ErrIncomplete, lister.lacking)
	}
	if names := lister.passedOver; len(names) > 0 {
		s.hint("Field names such as %s have a word of the query, and a delete does not look for plain words in names. To delete their lines too, write the word as *word*.", examples(names))
	}
	// A plan has limits, so it may take only some of the names.
	names := lister.matching[:min(len(lister.matching), maxWidenedNames)]
	for ; len(names) > 0; names = names[:len(names)/2] {
		wider, err := s.Filter.Query.WithFilter(s.Filter.RootFor(names)).Encode()
		if err == nil {
			s.searched = wider
			s.hint("The query also matches field names, such as %s. Lines that have such a field are included.", examples(names))
			break
		}
	}
	if lister.truncated || len(names) < len(lister.matching) {
		s.hint("The range has too many field names to list, so lines that match only by a name may be uncounted. They are deleted too, unless the query is forgotten.")
	}
	return nil
}

func (s *Selection) hint(format string, args ...any) {
	s.Hints = append(s.Hints, api.Hint{Message: fmt.Sprintf(format, args...)})
}

func examples(names []string) string {
	var quoted []string
	for _, name := range names[:min(len(names), 3)] {
		quoted = append(quoted, query.Quote(name))
	}
	return strings.Join(quoted, ", ")
}

// nameLister gathers from every shard the names that concern a delete, in order.
type nameLister struct {
	request msg.ListFields
	filter  deletion.Filter

	matching, passedOver []string
	lacking              int // shards
	truncated            bool
}

func (l *nameLister) Request(line.ShardID) msg.Request { return &l.request }

func (l *nameLister) Excluded(line.ShardID) {}

func (l *nameLister) Reply(_ line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.FieldNames)
	if !ok {
		return fmt.Errorf("a request for field names was answered with a %T", reply)
	}
	l.lacking, l.truncated = l.lacking-1, l.truncated || m.Truncated
	for _, name := range m.Names {
		switch {
		case l.filter.MatchesName(name):
			l.matching = withName(l.matching, name)
		case l.filter.PassesOverName(name):
			l.passedOver = withName(l.passedOver, name)
		}
	}
	return nil
}

// withName adds to a sorted list, which keeps one more name than a search is widened by.
func withName(names []string, name string) []string {
	at, found := slices.BinarySearch(names, name)
	if found {
		return names
	}
	names = slices.Insert(names, at, strings.Clone(name))
	return names[:min(len(names), maxWidenedNames+1)]
}
