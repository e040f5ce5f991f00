package params

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/nearest"
)

// synonyms has the names that other stores, and our other calls, have for a parameter. The first that a call takes is offered.
var synonyms = [][]string{
	{"q", "query", "search", "filter", "expr", "match", "text"},
	{"from", "start", "since", "begin", "earliest", "start_time", "range", "last"},
	{"to", "end", "until", "stop", "latest", "end_time"},
	{"newest", "limit", "values", "size", "count", "max", "n", "tail", "top", "lines", "rows"},
	{"oldest", "head", "first"},
	{"order", "direction", "sort", "reverse"},
	{"cursor", "next", "page", "offset", "search_after"},
	{"step", "interval", "bucket", "span"},
	{"by", "field", "group_by", "group", "fields"},
	{"zone", "tz", "timezone"},
	{"dataset", "index", "tenant", "org", "table"},
	{"timeout", "deadline"},
	{"sent_at", "time", "timestamp"},
	{"confirm", "yes", "force", "dry_run"},
	{"names", "name", "node", "nodes"},
}

// Unknown returns the error for a member of a JSON object that is not among names.
func Unknown(name string, names []string) error {
	return call{place: inJSON, names: names}.explainUnknown(name)
}

// explainUnknown returns the error for a name that the call does not take.
func (c call) explainUnknown(name string) error {
	if len(c.names) == 0 {
		return fmt.Errorf("unknown parameter %.40q: this call takes none", name)
	}
	if c.place == inForm && strings.HasPrefix(strings.TrimSpace(name), "{") {
		return errors.New("this call takes its parameters as a form, as in " + c.names[0] + "=...&" + c.names[1] + "=..., and not as JSON")
	}
	offer := ""
	if meant := c.nearestTo(name); meant != "" {
		offer = fmt.Sprintf(": the nearest is %q", meant)
	}
	return fmt.Errorf("unknown parameter %.40q%s; this call takes %s", name, offer, strings.Join(c.names, ", "))
}

// nearestTo returns "" if none of the call's parameters is near.
func (c call) nearestTo(name string) string {
	if meant := c.synonymOf(name); meant != "" {
		return meant
	}
	if meant := nearest.Name(name, c.names); meant != "" {
		return meant
	}
	return c.synonymOf(nearest.Name(name, slices.Concat(synonyms...)))
}

func (c call) synonymOf(name string) string {
	for _, group := range synonyms {
		own := slices.IndexFunc(group, func(other string) bool { return slices.Contains(c.names, other) })
		if own >= 0 && slices.Contains(group, name) {
			return group[own]
		}
	}
	return ""
}
