package explore

import (
	"cmp"
	"errors"
	"fmt"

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
	var fields *api.Fields
	var err error
	switch field, prefix := c.Form.Get("field"), c.Form.Get("prefix"); field {
	case "":
		fields, err = listNames(c, msg.ListFields{From: c.From, To: c.To, Prefix: prefix, Limit: limit})
	case "time":
		err = errors.New("time is not a field")
	default:
		fields, err = listValues(c, msg.Count{Query: q, From: c.From, To: c.To, By: field, Prefix: prefix}, limit)
	}
	if err != nil {
		return err
	}
	return c.FinishObject(fields, &fields.Summary)
}

func listValues(c *search.Call, request msg.Count, limit int) (*api.Fields, error) {
	count, err := c.Count(request, limit)
	if err != nil {
		return nil, err
	}
	fields := &api.Fields{Values: []api.Value{}, Total: count.Total, Truncated: count.Truncated, UnlistedAtMost: count.UnlistedAtMost, Summary: count.Summary}
	for _, b := range count.Buckets {
		if b.Value == nil {
			fields.Total -= b.Count
		} else {
			fields.Values = append(fields.Values, api.Value{Value: *b.Value, Count: b.Count})
		}
	}
	return fields, nil
}

// nameAsker gathers the names from every shard.
type nameAsker struct {
	fanout   *fanout.Fanout
	request  msg.ListFields
	names    *nameSet
	answered []bool
}

func listNames(c *search.Call, request msg.ListFields) (*api.Fields, error) {
	if err := c.Admit(4*maxNameBytes, false); err != nil {
		return nil, err
	}
	a := &nameAsker{fanout: c.Fanout, request: request, names: newNameSet(request.Limit), answered: make([]bool, c.Shards)}
	c.Fanout.Use(a)
	c.Fanout.AskAll()
	if err := c.AwaitRounds(); err != nil {
		return nil, err
	}
	names := a.names.sorted()
	return &api.Fields{Names: names, Truncated: a.names.truncated, Summary: c.Fanout.Summary(c.From, func(shard line.ShardID) string {
		if a.answered[shard] {
			return ""
		}
		return c.Fanout.Unfinished(shard)
	})}, nil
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
