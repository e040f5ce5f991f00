package spanning

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// The lines lie in the hour from start.
var start = time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)

type drawer struct{ *rand.Rand }

func pick[T any](d drawer, choices ...T) T { return choices[d.IntN(len(choices))] }

// skewed draws from 0 to n-1, the low numbers far more often.
func (d drawer) skewed(n int) int { return d.IntN(1 + d.IntN(1+d.IntN(n))) }

// line has a time of its own, since ties go by IDs, which differ in the oracle.
// The clusters have different favourites, so that neither's own leaders are those of both.
func (d drawer) line(number int, origin string) clustertest.Record {
	favour := func(n int) int { return (d.skewed(n) + map[string]int{"us": n / 3}[origin]) % n }
	at := time.Duration(d.IntN(3600)) * time.Second
	if origin == "us" && d.IntN(3) == 0 { // a burst, within which one cluster has nearly all the lines
		at = 40*time.Minute + at/60
	}
	order := 4100 + favour(60)
	record := clustertest.Record{
		"time": start.Add(at.Truncate(time.Second) + time.Duration(number)*time.Microsecond).Format(time.RFC3339Nano),
		"message": pick(d,
			fmt.Sprintf("payment for order 88-%d declined", order), fmt.Sprintf("GET /orders/%d took %dms", order, d.IntN(900)),
			fmt.Sprintf("cache=%s shelf=%d", pick(d, "hit", "miss"), favour(9)), "only "+origin+" says this"),
		"origin": origin, "cluster": pick(d, "eu", "us", "k8s-1"), "n": number,
		"level": pick(d, "info", "info", "info", "warn", "error"), "service": fmt.Sprint("svc", favour(7)),
		"host": fmt.Sprint("h", favour(300)), "trace_id": fmt.Sprintf("%0*x", 32, favour(1500)*7919), "request": fmt.Sprintf("r%040d", number),
	}
	if d.IntN(4) > 0 {
		record["took"] = float64(d.skewed(40000)) / 8
	}
	if d.IntN(5) == 0 {
		record["only_"+origin] = d.IntN(3)
	}
	if d.IntN(100) == 0 {
		record["padding"] = strings.Repeat(strconv.Itoa(number), 2000)
	}
	return record
}

// In a question, scope stands before each filter that the oracle must narrow to the chosen clusters.
const scope, originField = "SCOPE ", "shardlight_cluster"

func (d drawer) term() string {
	return pick(d, "level:error", "NOT level:info", "declined", fmt.Sprint("service:=svc", d.IntN(8)), fmt.Sprint("host:=h", d.IntN(300)),
		fmt.Sprint("88-", 4100+d.IntN(60)), fmt.Sprint("took:>", d.IntN(2000)), "only_us:*", "only_eu:=1", "cluster:=us", "/took [1-4]\\d+ms/",
		originField+":="+pick(d, "eu", "us"), "NOT "+originField+":=us", "nothing-has-this")
}

func (d drawer) filter() string {
	return scope + "(" + pick(d, "*", "*", d.term(), d.term(), d.term()+" "+d.term(), d.term()+" OR "+d.term()) + ")"
}

func (d drawer) lineStages() string {
	return pick(d, "", "", "", " | logfmt", ` | extract /order (?P<order>[\d-]+)/`, " | math took * 2 as twice | where twice:>100", " | rename host as machine")
}

func (d drawer) group() string {
	return pick(d, "level", "service", "host", "cluster", "only_us", "trace_id", originField)
}

func (d drawer) stats() string {
	functions := []string{
		"count()", "rate()", "sum(took)", "avg(took)", "min(took)", "max(took)", "min(time)", "max(time)", "distinct(host)", "distinct(trace_id)",
		"p50(took)", "p99(took)", "first(host)", "last(service)", "values(service)", "count() if (level:error) as bad",
	}
	d.Shuffle(len(functions), func(i, j int) { functions[i], functions[j] = functions[j], functions[i] })
	by := pick(d, "", " by "+d.group(), " by "+d.group(), " by service, level", " by bin(took, 500) as bucket")
	switch d.IntN(6) {
	case 0:
		return fmt.Sprintf(" | stats %s by %s | top %d", pick(d, "count()", "sum(took)", "max(took)", "distinct(host)", "p99(took)"), d.group(), 1+d.IntN(12))
	case 1:
		return fmt.Sprintf(" | stats count() as c by %s | where c:>%d | stats count(), sum(c)", d.group(), d.IntN(20))
	case 2:
		return fmt.Sprintf(" | stats max(n) as m by %s | sort by m desc | limit %d", pick(d, "request", d.group()), 1+d.IntN(30))
	}
	return " | stats " + strings.Join(functions[:1+d.IntN(3)], ", ") + by
}

// form has a query and a range, and then names and values in turn. It leaves out those that are empty.
func (d drawer) form(query string, pairs ...string) url.Values {
	from := start.Add(time.Duration(pick(d, 0, 0, d.IntN(45))) * time.Minute)
	to := from.Add(time.Duration(pick(d, 60, 1+d.IntN(40))) * time.Minute)
	form := with(nil, append(pairs, "q", query, "from", from.Format(time.RFC3339), "to", to.Format(time.RFC3339), "timeout", "2m", "dataset", pick(d, "", "", "", "default", "audit"))...)
	for name := range form {
		if form.Get(name) == "" {
			form.Del(name)
		}
	}
	return form
}

func (d drawer) page() []string {
	return []string{pick(d, "newest", "oldest"), pick(d, "1", "7", "50", "500", "3000")}
}

func (d drawer) loki(query string, pairs ...string) url.Values {
	form := d.form("")
	return with(nil, append(pairs, "query", query, "start", form.Get("from"), "end", form.Get("to"), "timeout", "2m")...)
}

func (d drawer) selector() string {
	return "{SELECTOR" + pick(d, `service=~"svc.*"`, `service="svc2"`, `service=~"svc[0-3]", cluster!="eu"`) + "}" + pick(d, "", ` |= "order"`, ` | level="error"`)
}

// kind is one kind of read.
type kind struct {
	name, path string
	draw       func(drawer) url.Values
}

var kinds = []kind{
	{"count", "/api/v1/count", func(d drawer) url.Values {
		return d.form(d.filter()+d.lineStages(), "by", pick(d, "", d.group()), "step", pick(d, "", "", "10m"))
	}},
	{"pages", "/api/v1/search", func(d drawer) url.Values {
		return d.form(d.filter()+d.lineStages(), append(d.page(), "order", pick(d, "", "desc"))...)
	}},
	{"export", "/api/v1/search", func(d drawer) url.Values { return d.form(d.filter()+d.lineStages(), "order", pick(d, "", "desc")) }},
	{"overview", "/api/v1/overview", func(d drawer) url.Values {
		form := d.form(d.filter(), append(d.page(), "step", "1m", "by", pick(d, "", "level", originField), "names", "100", "values", pick(d, "3", "50"))...)
		form["field"] = []string{"level", "service", "host", pick(d, "trace_id", "request")}[:d.IntN(5)]
		return form
	}},
	{"fields", "/api/v1/fields", func(d drawer) url.Values {
		if d.IntN(3) == 0 {
			return d.form(d.filter())
		}
		return d.form(d.filter(), "field", d.group(), "limit", pick(d, "", "5", "100"), "prefix", pick(d, "", "", "", "h1", "s"))
	}},
	{"stats", "/api/v1/stats", func(d drawer) url.Values {
		return d.form(d.filter()+d.lineStages()+d.stats(), "step", pick(d, "", "", "15m"), "compare", pick(d, "", "", "", "20m"))
	}},
	{"subquery", "/api/v1/stats", func(d drawer) url.Values {
		inner := d.filter() + pick(d, " level:error | fields host", " | stats count() as c by host | where c:<5 | fields host", " | sort by n desc | limit 20 | fields host")
		return d.form(scope + "host:in(" + inner + ")" + d.stats())
	}},
	{"sorted", "/api/v1/search", func(d drawer) url.Values {
		return d.form(d.filter() + pick(d, " | sort by took desc, n", " | sort by service, n desc | limit 40", " | sort by level | limit 2000", " | limit 30"))
	}},
	{"patterns", "/api/v1/patterns", func(d drawer) url.Values {
		return d.form(d.filter(), "step", pick(d, "", "10m"), "compare", pick(d, "", "", "20m"))
	}},
	{"logql-lines", "/loki/api/v1/query_range", func(d drawer) url.Values {
		return d.loki(d.selector(), "limit", pick(d, "10", "300"), "direction", pick(d, "forward", "backward"))
	}},
	{"logql-metrics", "/loki/api/v1/query_range", func(d drawer) url.Values {
		format := pick(d, "sum by (service) (count_over_time(%s [5m]))", "sum(bytes_over_time(%s [10m]))", "max by (host) (max_over_time(%s | unwrap took [10m]))")
		return d.loki(fmt.Sprintf(format, d.selector()), "step", "5m")
	}},
}
