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

// maxExampleNames is how many names a hint gives.
const maxExampleNames = 3

// widen has the selection's plan look in the names of fields too. It lists the names in the range only for its hints.
func (s *Selection) widen(c *Call) error {
	if err := s.searchBy(s.Filter.Plan()); err != nil {
		return err
	}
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
	if names := lister.matching; len(names) > 0 {
		s.hint("The query also matches field names, such as %s. Lines that have such a field are included.", examples(names))
	}
	return nil
}

func (s *Selection) hint(format string, args ...any) {
	s.Hints = append(s.Hints, api.Hint{Message: fmt.Sprintf(format, args...)})
}

func examples(names []string) string {
	var quoted []string
	for _, name := range names {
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
}

func (l *nameLister) Request(line.ShardID) msg.Request { return &l.request }

func (l *nameLister) Excluded(line.ShardID) {}

func (l *nameLister) Reply(_ line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.FieldNames)
	if !ok {
		return fmt.Errorf("a request for field names was answered with a %T", reply)
	}
	l.lacking--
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

// withName adds to a sorted list, which keeps the first few names.
func withName(names []string, name string) []string {
	at, found := slices.BinarySearch(names, name)
	if found {
		return names
	}
	names = slices.Insert(names, at, strings.Clone(name))
	return names[:min(len(names), maxExampleNames)]
}
