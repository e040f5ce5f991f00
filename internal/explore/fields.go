package explore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/fanout"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/search"
)

// serveFields serves /api/v1/fields.
func serveFields(c *search.Call) error {
	q, queryErr := c.Query()
	limit, limitErr := number(c, "limit", api.DefaultFieldsLimit, 1, api.MaxFieldsLimit)
	if err := cmp.Or(queryErr, limitErr, c.Range()); err != nil {
		return err
	}
	switch field, prefix := c.Form.Get("field"), c.Form.Get("prefix"); field {
	case "":
		return listNames(c, msg.ListFields{From: c.From, To: c.To, Prefix: prefix, Limit: limit})
	case "time":
		return errors.New("time is not a field")
	default:
		return listValues(c, msg.Count{Query: q, From: c.From, To: c.To, By: field, Prefix: prefix}, limit)
	}
}

func listValues(c *search.Call, request msg.Count, limit int) error {
	count, err := c.Count(request, limit)
	if err != nil {
		return err
	}
	fields := &api.Fields{Values: []api.Value{}, Total: count.Total - count.Absent, Truncated: count.UnlistedAtMost > 0, UnlistedAtMost: count.UnlistedAtMost}
	return search.FinishList(c, fields, &fields.Summary, func(yield func(api.Value) bool) {
		for b := range count.Buckets() {
			if b.Value != nil && !yield(api.Value{Value: *b.Value, Count: b.Count}) {
				return
			}
		}
	}, count.Missing)
}

// nameAsker gathers the names from every shard.
type nameAsker struct {
	fanout   *fanout.Fanout
	request  msg.ListFields
	names    *nameSet
	answered []bool
}

func listNames(c *search.Call, request msg.ListFields) error {
	if err := c.Admit(4*maxNameBytes, false); err != nil {
		return err
	}
	a := &nameAsker{fanout: c.Fanout, request: request, names: newNameSet(request.Limit), answered: make([]bool, c.Shards)}
	c.Fanout.Use(a)
	c.Fanout.AskAll()
	if err := c.AwaitRounds(); err != nil {
		return err
	}
	names := a.names.sorted()
	fields := &api.Fields{Names: []string{}, Truncated: a.names.truncated}
	return search.FinishList(c, fields, &fields.Summary, slices.Values(names), func(shard line.ShardID) string {
		if a.answered[shard] {
			return ""
		}
		return c.Fanout.Unfinished(shard)
	})
}

func (a *nameAsker) Request(line.ShardID) msg.Request { return &a.request }

func (a *nameAsker) Excluded(line.ShardID) {}

func (a *nameAsker) Reply(shard line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.FieldNames)
	if !ok {
		return fmt.Errorf("a request for field names was answered with a %T", reply)
	}
	for _, name := range m.Names {
		a.names.add(name)
		a.fanout.Received(shard, 0, len(name))
	}
	a.answered[shard], a.names.truncated = true, a.names.truncated || m.Truncated
	return nil
}
