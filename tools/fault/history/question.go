package history

import (
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Question is a search, a count, statistics or an overview of one run's lines.
type Question struct {
	Filter Filter
	// Since and Until are the range, in Unix nanoseconds. If Ago is set, the
	// gateway works it out instead.
	Since, Until int64         `json:",omitempty"`
	Ago          time.Duration `json:",omitempty"`
	Timeout      time.Duration

	Newest, Oldest int    `json:",omitempty"`
	Descending     bool   `json:",omitempty"`
	Cursor         string `json:",omitempty"`

	Count bool          `json:",omitempty"`
	Step  time.Duration `json:",omitempty"`
	By    string        `json:",omitempty"`

	// Stats goes with Count, and asks for all the Functions, with that of index RankBy first.
	// Top, unless 0, keeps so many of the highest groups, and goes with no Step.
	Stats       bool `json:",omitempty"`
	RankBy, Top int  `json:",omitempty"`

	// Overview asks for the page together with a histogram of Step and By, the field
	// names, and up to Values values of each of Fields.
	Overview bool     `json:",omitempty"`
	Fields   []string `json:",omitempty"`
	Values   int      `json:",omitempty"`

	// Datasets, unless empty, lists the only ones to read. Restored marks the one that a backup was restored into.
	Datasets string `json:",omitempty"`
	Restored bool   `json:",omitempty"`

	// ToolBytes, unless 0, asks through the agents' tools, for a result of at most that size.
	ToolBytes int `json:",omitempty"`

	// Flooder marks a question of the caller that floods the cluster. It may be refused, and no other caller's may.
	Flooder bool `json:",omitempty"`

	// Final marks the read-back that ends a run.
	Final bool `json:",omitempty"`
}

// Functions are those that statistics ask for.
var Functions = [...]string{"count()", "sum(batch)", "max(batch)"}

// Filter picks the lines that meet all of its conditions.
type Filter struct {
	Bulk bool `json:",omitempty"`
	// Scan, unless 0, adds an expression that every line matches. No index can
	// answer it, and no cache either if the number is new.
	Scan   int  `json:",omitempty"`
	Errors bool `json:",omitempty"`
	Order  *int `json:",omitempty"`
	Sender *int `json:",omitempty"`
	Batch  *int `json:",omitempty"`
	// Clusters is RemoteCluster, BothClusters, or empty for the gateway's own.
	Clusters string `json:",omitempty"`
}

// Matches says what Query means, with no need to parse it.
func (f *Filter) Matches(l *Line) bool {
	is := func(want *int, have int) bool { return want == nil || *want == have }
	return f.reaches(l) && (l.Error || !f.Errors) && is(f.Order, int(l.Order)) && is(f.Sender, int(l.Sender)) && is(f.Batch, int(l.Batch))
}

// Query spells f in the query language.
func (f *Filter) Query(h *Header) string {
	q := "run:=" + h.RunOf(f.Bulk)
	if f.Scan != 0 {
		q += ` /\d.payment.*t[0-9a-f]|z` + strconv.Itoa(f.Scan) + "/"
	}
	if f.Errors {
		q += " level:error"
	}
	if f.Order != nil {
		q += " " + orderName(*f.Order)
	}
	if f.Sender != nil {
		q += " host:=h" + strconv.Itoa(*f.Sender)
	}
	if f.Batch != nil {
		q += " batch:=" + strconv.Itoa(*f.Batch)
	}
	return q
}

// stages spells the statistics in the query language.
func (q *Question) stages() string {
	text := " | stats " + strings.Join(slices.Concat(Functions[q.RankBy:], Functions[:q.RankBy]), ", ")
	if q.By != "" {
		text += " by " + q.By
	}
	if q.Top > 0 {
		text += " | top " + strconv.Itoa(q.Top)
	}
	return text
}

// Path is the URL of q, less the gateway.
func (q *Question) Path(h *Header) string {
	endpoint, form := q.Form(h)
	return "/api/v1/" + endpoint + "?" + form.Encode()
}

// Form gives the endpoint of q, which is also the name of its tool, and the parameters.
func (q *Question) Form(h *Header) (endpoint string, form url.Values) {
	form = url.Values{"q": {q.Filter.Query(h)}, "timeout": {q.Timeout.String()}}
	set := func(wanted bool, name, value string) {
		if wanted {
			form.Set(name, value)
		}
	}
	set(q.Ago > 0, "from", q.Ago.String())
	set(q.Ago == 0, "from", time.Unix(0, q.Since).UTC().Format(time.RFC3339Nano))
	set(q.Ago == 0, "to", time.Unix(0, q.Until).UTC().Format(time.RFC3339Nano))
	set(q.Newest > 0, "newest", strconv.Itoa(q.Newest))
	set(q.Oldest > 0, "oldest", strconv.Itoa(q.Oldest))
	set(q.Descending && !q.Overview, "order", "desc")
	set(q.Cursor != "", "cursor", q.Cursor)
	set(q.Step > 0, "step", q.Step.String())
	set(q.Filter.Clusters != "", "cluster", q.Filter.Clusters)
	set(q.Datasets != "", "dataset", q.Datasets)
	if q.Stats {
		form.Set("q", form.Get("q")+q.stages())
		return "stats", form
	}
	set(q.By != "", "by", q.By)
	if q.Overview {
		form.Set("names", "100")
		form.Set("values", strconv.Itoa(q.Values))
		form["field"] = q.Fields
		return "overview", form
	}
	if q.Count {
		return "count", form
	}
	return "search", form
}
