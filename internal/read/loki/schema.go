package loki

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
	"github.com/shardlight/shardlight/internal/read/search"
)

// names lists the stored fields of a span. It asks the shards only when a name is needed, and once for each prefix.
type names struct {
	request *request
	during  span
	known   map[string]*api.Fields
}

func (r *request) schemaOf(during span) logql.Schema {
	return logql.Schema{Stream: r.stream, Respelled: r.namesOf(during).respelled}
}

func (r *request) namesOf(during span) *names { return &names{r, during, map[string]*api.Fields{}} }

func (n *names) list(prefix string) (*api.Fields, error) {
	if n.known[prefix] == nil {
		fields, form := new(api.Fields), url.Values{"prefix": {prefix}, "limit": {strconv.Itoa(api.MaxFieldsLimit)}}
		serve := search.WithPlan(&query.Plan{Filter: query.Everything()}, n.request.explore.Fields)
		if _, err := n.request.ask("fields", n.during, form, fields, serve); err != nil {
			return nil, err
		}
		n.known[prefix] = fields
	}
	return n.known[prefix], nil
}

// giving returns the stored fields whose names become a label.
func (n *names) giving(label string) ([]string, error) {
	fields, err := n.list("")
	if err == nil && fields.Truncated {
		firstWord, _, _ := strings.Cut(label, "_")
		fields, err = n.list(firstWord)
	}
	if err != nil {
		return nil, err
	}
	if fields.Truncated {
		return nil, fmt.Errorf("too many fields start as the label %.100s does to tell which give it: shorten the range", label)
	}
	return slices.DeleteFunc(slices.Clone(fields.Names), func(name string) bool { return query.LabelName(name) != label }), nil
}

func (n *names) respelled(label string) ([]string, error) {
	fields, err := n.giving(label)
	return slices.DeleteFunc(fields, func(name string) bool { return name == label }), err
}
