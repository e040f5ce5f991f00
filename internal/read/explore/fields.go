package explore

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
)

// serveFields serves /api/v1/fields.
func serveFields(c *search.Call, known *knownNames) error {
	q, queryErr := c.Plan()
	limit, limitErr := number(c, "limit", api.DefaultFieldsLimit, 1, api.MaxFieldsLimit)
	if err := cmp.Or(queryErr, limitErr, c.Range()); err != nil {
		return err
	}
	switch field, prefix := c.Form.Get("field"), c.Form.Get("prefix"); field {
	case "":
		return listNames(c, known, msg.ListFields{From: c.From, To: c.To, Prefix: prefix, Limit: limit})
	case "time":
		return errors.New("time is not a field")
	default:
		return listValues(c, msg.Count{Plan: q, From: c.From, To: c.To, By: field, Prefix: prefix}, limit)
	}
}

func listValues(c *search.Call, request msg.Count, limit int) error {
	count, err := c.Count(request, limit)
	if err != nil {
		return err
	}
	fields := valuesHead(count)
	return search.FinishList(c, fields, &fields.Summary, valuesOf(count), count.Missing)
}

// valuesHead returns the reply that lists a count's values, but for those and its summary.
func valuesHead(count *sum.Counted) *api.Fields {
	return &api.Fields{Values: []api.Value{}, Total: count.Total - count.Absent, Truncated: count.UnlistedAtMost > 0, UnlistedAtMost: count.UnlistedAtMost}
}

func valuesOf(count *sum.Counted) iter.Seq[api.Value] {
	return func(yield func(api.Value) bool) {
		for b := range count.Buckets() {
			if b.Value != nil && !yield(api.Value{Value: *b.Value, Quoted: b.Quoted, Count: b.Count}) {
				return
			}
		}
	}
}

// nameAsker gathers the names from every shard.
type nameAsker struct {
	fanout   *fanout.Fanout
	request  msg.ListFields
	names    *nameset.Set
	answered []bool
	known    *knownNames
	// offered has the lists that each source was told of. Only the first shards are this cluster's, and so have any.
	shards    int
	offered   [][]*nameList
	lastAdded *nameList
}

func listNames(c *search.Call, known *knownNames, request msg.ListFields) error {
	if err := c.Admit(4*nameset.MaxBytes, false); err != nil {
		return err
	}
	a := newNameAsker(c, known, request)
	group := c.NewGroup()
	if err := group.Await(group.AskAll(a)); err != nil {
		return err
	}
	names, truncated := a.names.List()
	fields := &api.Fields{Names: []string{}, Truncated: truncated}
	return search.FinishList(c, fields, &fields.Summary, slices.Values(names), a.missing)
}

func newNameAsker(c *search.Call, known *knownNames, request msg.ListFields) *nameAsker {
	if request.Prefix != "" {
		known = new(knownNames) // Such a list is seldom asked for twice.
	}
	a := &nameAsker{fanout: c.Fanout, request: request, names: nameset.New(request.Limit, ""), answered: make([]bool, c.Sources()), known: known}
	for shard := range c.Shards {
		a.offered = append(a.offered, known.of(line.ShardID(shard)))
	}
	a.shards, a.offered = c.Shards, append(a.offered, make([][]*nameList, c.Remotes())...)
	return a
}

// Result implements search.Names.
func (a *nameAsker) Result() (*msg.FieldNames, func(line.ShardID) string) {
	names, truncated := a.names.List()
	return &msg.FieldNames{Names: names, Truncated: truncated}, a.missing
}

func (a *nameAsker) missing(shard line.ShardID) string {
	if a.answered[shard] {
		return ""
	}
	return a.fanout.Unfinished(shard)
}

func (a *nameAsker) Request(shard line.ShardID) msg.Request {
	request := &a.request
	request.Known = request.Known[:0]
	for _, list := range a.offered[shard] {
		request.Known = append(request.Known, list.digest)
	}
	return request
}

func (a *nameAsker) Excluded(line.ShardID) {}

func (a *nameAsker) Reply(shard line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.FieldNames)
	if !ok {
		return fmt.Errorf("a request for field names was answered with a %T", reply)
	}
	list, err := listIn(m, a.offered[shard])
	if err != nil {
		return err
	}
	for _, name := range m.Names {
		a.fanout.Received(shard, 0, len(name))
	}
	if int(shard) < a.shards && !slices.Contains(a.offered[shard], list) {
		a.known.remember(shard, a.shards, list)
	}
	if a.lastAdded == nil || list.digest != a.lastAdded.digest { // Most shards have the same.
		a.names.AddList(list.names, list.truncated)
		a.lastAdded = list
	}
	a.answered[shard] = true
	return nil
}
