// Package params lists what each call of the HTTP API takes, and refuses anything else. A parameter
// that was ignored would give a complete answer to another question: a count with query=level:error
// would count every line.
//
// A call that takes a form reads it with ReadForm, within its own deadline. A gateway passes every other
// call through Check, and ingest uses CheckURL. Other products' protocols, and the steps of a sign-in, keep their own rules.
package params

import (
	"net/http"
	"strings"

	"github.com/shardlight/shardlight/api"
)

const (
	prefix = "/api/v1/"

	backupPrefix = prefix + "admin/backup/"
)

// place is where a call takes its parameters.
type place int

const (
	inForm    place = iota // in the URL, or in a POSTed form
	inJSON                 // as the members of a JSON object
	nowhere                // It has none. Its body may be an empty JSON object.
	inURL                  // beside a body of lines
	unchecked              // in a body that only Shardlight's own commands write
)

// call is what one method and path take.
type call struct {
	place place
	names []string
	// lists are the names that may have several values.
	lists []string
	// maxBytes, unless it is 0, bounds the body in the place of maxBodyBytes.
	maxBytes int64
}

func takes(place place, names string) call { return call{place: place, names: strings.Fields(names)} }

// read is a call that asks the shards.
func read(names string, lists ...string) call {
	return call{place: inForm, names: strings.Fields("q " + names + " timeout trace dataset cluster"), lists: append(lists, "dataset", "cluster")}
}

// calls has each path after the prefix. One with no method takes both GET and POST. A test holds it to web/openapi.yaml.
var calls = func() map[string]call {
	const (
		span        = "from to subquery_range "
		rule        = "name query over every for role cluster "
		savedSearch = "role name query from to datasets cluster step compare zone show first sort columns auto_step version saved_by saved_at"
	)
	return map[string]call{
		"POST ingest": takes(inURL, "dataset sent_at zone stream sequence"),

		"search":   read(span + "newest oldest order cursor"),
		"count":    read(span + "step by"),
		"stats":    read(span + "step zone compare"),
		"probe":    read(span + "step zone"),
		"patterns": read(span + "compare step limit"),
		"overview": read(span+"newest oldest step by names field values", "field"),
		"fields":   read(span + "field prefix limit"),
		"context":  read("id time before after window"),
		"tail":     read("cursor rewind"),
		"parse":    takes(inForm, "q and group making row column"),

		"GET cluster":          {place: nowhere},
		"GET me":               {place: nowhere},
		"GET searches":         {place: nowhere},
		"POST searches":        takes(inJSON, savedSearch),
		"POST searches/delete": takes(inJSON, savedSearch),
		"GET alerts":           {place: nowhere},
		"POST alerts":          takes(inForm, rule+"labels annotations replace version"),
		"POST alerts/remove":   takes(inForm, "name version role"),
		"POST alerts/preview":  takes(inForm, rule+"labels annotations from timeout"),

		"GET admin/settings":         {place: nowhere},
		"GET admin/tokens/revoked":   {place: nowhere},
		"POST admin/flush":           {place: nowhere},
		"POST admin/ticket":          {place: nowhere},
		"POST admin/delete":          {place: inJSON, names: strings.Fields("query field values from to timeout dataset confirm forget_query"), maxBytes: api.MaxDeleteBytes},
		"GET admin/deletes":          {place: nowhere},
		"POST admin/apply":           takes(inJSON, "settings tokens confirm"),
		"POST admin/create":          takes(inJSON, "shards"),
		"POST admin/shards":          takes(inJSON, "shards confirm"),
		"POST admin/recover":         takes(inJSON, "archive confirm"),
		"POST admin/nodes/drain":     takes(inJSON, "names"),
		"POST admin/nodes/undrain":   takes(inJSON, "names"),
		"POST admin/nodes/remove":    takes(inJSON, "names"),
		"POST admin/gateways/remove": takes(inJSON, "names"),
		"POST admin/controls/remove": takes(inJSON, "names"),
		"POST admin/accept-loss":     takes(inJSON, "confirm"),
		"POST admin/acknowledge":     takes(inJSON, "confirm"),
		"POST admin/end-recovery":    takes(inJSON, "confirm"),
		"POST admin/retention":       takes(inJSON, "retention confirm"),
		"POST admin/rate":            takes(inJSON, "names rate"),
		"POST admin/restore":         takes(inJSON, "restore revoked confirm"),
		"POST admin/restore/finish":  takes(inJSON, "restore revoked confirm"),
		"POST admin/tokens/revoke":   takes(inJSON, "id"),
		"POST admin/sign-out":        takes(inJSON, "names id"),
	}
}()

// callOf reports false for a request that is no call of this API.
func callOf(r *http.Request) (call, bool) {
	path, ours := strings.CutPrefix(r.URL.Path, prefix)
	if !ours {
		return call{}, false
	}
	if strings.HasPrefix(r.URL.Path, backupPrefix) {
		return call{place: unchecked}, true
	}
	method := r.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	if c, listed := calls[method+" "+path]; listed {
		return c, true
	}
	c, listed := calls[path]
	return c, listed
}

// Names returns the parameters of a request's call.
func Names(r *http.Request) []string {
	c, _ := callOf(r)
	return c.names
}
