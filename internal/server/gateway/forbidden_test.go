package gateway_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/loki"
	"github.com/shardlight/shardlight/internal/server/gateway"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/provider"
)

// questions has, for each route that reads lines, the parameters to try. One is tried for each dataset if it has MARK,
// which stands for a word that only that dataset's lines have. ANCHOR is the ID and time of one of them.
// Each route needs a question whose answer depends on every dataset.
var questions = map[string][]string{
	"/api/v1/search": {
		"q=*", "q=*&newest=3", "q=*&oldest=3", "q=MARK", "q=-MARK&newest=3", "q=/MARK-\\d/", "q=only_MARK:*", "q=* | logfmt | where pair_MARK:*",
		"q=* | sort by n desc | limit 20", "q=n:in(only_MARK:* | fields n)", "q=level:in(MARK | sort by n | limit 1 | fields level) | limit 3", "q=level:in(MARK | fields level)&newest=3",
		// These draw hints: of a misspelt name, of values that are no numbers, and of a name that is text.
		"q=only_MARKK:x", "q=onlyMARK:x", "q=amount:>5", "q=amount:>500000", "q=step:MARK", "q=code:=7",
	},
	"/api/v1/count": {"q=*", "q=*&step=10s", "q=*&by=host", "q=*&by=only_MARK", "q=MARK", "q=level:error", "q=amount:>5", "q=level:in(MARK | fields level)"},
	"/api/v1/stats": {
		"q=* | stats count(), distinct(host), max(n), p50(n) by level", "q=* | stats count() by host | top 2&step=20s", "q=* | stats sum(amount)",
		"q=* | stats count() if (MARK) as some, values(host), last(host), max(time)&compare=30s", "q=level:in(MARK | fields level) | stats count()",
		"q=* | stats count() by dataset",
	},
	"/api/v1/probe":    {"q=*", "q=* | stats count() by host", "q=only_MARKK:x"},
	"/api/v1/patterns": {"q=*", "q=*&compare=30s&step=10s", "q=MARK"},
	"/api/v1/fields":   {"", "prefix=only", "limit=3", "field=host", "field=only_MARK", "field=host&prefix=MARK"},
	"/api/v1/overview": {"q=*&newest=3&step=10s&by=level&names=50&field=host&field=only_MARK"},
	"/api/v1/context":  {"ANCHOR&before=5&after=5&window=1m", "ANCHOR&before=0&after=0"},

	"/loki/api/v1/query":                        {`query=sum by (host, only_MARK) (count_over_time({}[1m]))`, `query=max_over_time({} | unwrap n [1m]) by ()`},
	"/loki/api/v1/query_range":                  {`query={}`, `query={}&limit=3`, `query={} |= "MARK" | logfmt`, `query={only_MARK=~".+"}`, `query=rate({}[20s])&step=10s`},
	"/loki/api/v1/labels":                       {"", `query={only_MARK!=""}`},
	"/loki/api/v1/label/{name}/values":          {""},
	"/loki/api/v1/series":                       {"", `match[]={host=~"MARK.*"}`},
	"/loki/api/v1/index/stats":                  {`query={}`},
	"/loki/api/v1/index/volume":                 {`query={host=~".+"}`},
	"/loki/api/v1/detected_labels":              {""},
	"/loki/api/v1/detected_fields":              {`query={}`},
	"/loki/api/v1/detected_field/{name}/values": {`query={}`},
	"/loki/api/v1/patterns":                     {`query={}&step=10s`},
}

// otherRoutes say what a role that is no admin gets from each of the other routes.
var otherRoutes = map[string]int{
	"GET /api/v1/tail":                  0, // See checkTails.
	"POST /api/v1/tail":                 0,
	"GET /api/v1/cluster":               200,
	"/api/v1/cluster":                   200,
	"GET /api/v1/parse":                 200,
	"POST /api/v1/parse":                200,
	"/api/v1/parse":                     200,
	"GET /api/v1/me":                    200,
	"GET /api/v1/searches":              200, // searches_test.go tries these three with each role.
	"POST /api/v1/searches":             400,
	"POST /api/v1/searches/delete":      400,
	"GET /healthz":                      200,
	"GET /ready":                        200,
	"GET /api/v1/signin/offer":          200,
	"GET /api/v1/signin":                0, // These three take no token, and signing out would end the test's.
	"GET /api/v1/signin/callback":       0,
	"POST /api/v1/signin/token":         0,
	"POST /api/v1/signout":              0,
	"/":                                 200,
	"/api/":                             404,
	"GET /metrics":                      403,
	"/api/v1/admin/":                    403,
	"/api/v1/admin/backup/":             403,
	"POST /api/v1/admin/delete":         403,
	"POST /api/v1/admin/flush":          403,
	"POST /api/v1/admin/ticket":         403,
	"GET /api/v1/admin/deletes":         403,
	"GET /api/v1/admin/settings":        403,
	"GET /api/v1/admin/tokens/revoked":  403,
	"GET /loki/api/v1/tail":             0,
	"GET /loki/api/v1/drilldown-limits": 200,
	"/loki/api/v1/":                     404,

	"POST /api/v1/admin/{operation...}": 403,

	"/mcp": 405, // Its tools read through the routes in questions. See TestRolesAndAudit in read/mcp.

	"GET /api/v1/source":       200,
	"POST /api/v1/source":      400, // See TestAClusterReadsOnlyWhatBothSidesAllow in read/search.
	"POST /api/v1/source/tail": 400,

	// See TestARoleHasItsOwnAlerts.
	"GET /api/v1/alerts":          200,
	"POST /api/v1/alerts":         400,
	"POST /api/v1/alerts/preview": 400,
	"POST /api/v1/alerts/remove":  400,
}

func TestEveryRouteIsTriedWithEachRole(t *testing.T) {
	tried := slices.Collect(maps.Keys(otherRoutes))
	for path := range questions {
		tried = append(tried, "GET "+path, "POST "+path)
	}
	slices.Sort(tried)
	if diff := cmp.Diff(tried, gateway.Patterns()); diff != "" {
		t.Errorf("put each new route in questions, or in otherRoutes if it reads no lines:\n%s", diff)
	}
}

// marks has a word for each dataset, which is in its lines' messages, values and field names, and nowhere else.
var marks = map[string]string{"default": "quince", "payments": "walrus", "personnel": "zephyr"}

const teams = `
datasets: {payments: {aliases: [till]}, personnel: {}}
roles:
  payments: {read: [default, payments], write: [payments]}
  personnel: {read: [personnel], groups: [hr]}
  sender: {write: [default, payments, personnel]}
`

// reader is a client, and the datasets that it may read.
type reader struct {
	*visitor
	may []string
}

// forbidding is a cluster with three datasets.
type forbidding struct {
	*clustertest.Secured
	t             *testing.T
	admin, sender *visitor
}

// ask returns the reply to a read, and a function that gives its body. Only a proxy's token makes anything of the user's name.
func (v *visitor) ask(method, address string, params url.Values) (*http.Response, func() string) {
	v.t.Helper()
	address = strings.Replace(address, "{name}", "host", 1)
	r, _ := http.NewRequest(method, address+"?"+params.Encode(), nil)
	if method == http.MethodPost {
		r, _ = http.NewRequest(method, address, strings.NewReader(params.Encode()))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	r.Header.Set("Accept", "text/html")
	r.Header.Set("X-Forwarded-User", "ana")
	reply := v.do(r)
	return reply, func() string {
		defer reply.Body.Close()
		text, _ := io.ReadAll(reply.Body)
		return string(text)
	}
}

func (v *visitor) read(method, address string, params url.Values) string {
	v.t.Helper()
	reply, body := v.ask(method, address, params) //nolint:bodyclose // body closes it
	return fmt.Sprint(reply.StatusCode, " ", body())
}

// load saves a dataset's lines within a minute. Their times interleave with the other datasets', and most field names are shared.
func (f *forbidding) load(dataset string, start time.Time) {
	mark, offset := marks[dataset], slices.Index(slices.Sorted(maps.Keys(marks)), dataset)
	amount := "9"
	if dataset != "default" { // A hint may quote any value that is no number, so no reader has two to choose from.
		amount += " " + mark
	}
	for request := range 6 {
		var body strings.Builder
		for n := request; n < 48; n += 6 {
			message := fmt.Sprintf("step:%s %[1]s-%d done pair_%[1]s=1", mark, n)
			if n%4 == 3 {
				message = fmt.Sprint("a pattern that all share ", n)
			}
			_ = json.NewEncoder(&body).Encode(map[string]any{
				"time": start.Add(time.Duration(n*1000+offset) * time.Millisecond), "message": message, "level": []string{"info", "error"}[n%2],
				"host": fmt.Sprint(mark, n%3), "n": n + 100*offset, "only_" + mark: mark, "amount": amount, "code": strings.Repeat("0", offset) + "7",
			})
		}
		f.sender.expect(200, http.MethodPost, f.URLs[0]+"/api/v1/ingest?dataset="+dataset, body.String())
	}
}

var (
	incidental = regexp.MustCompile(`"stats":\{[^{}]*\}|"sample":\{[^{}]*\{[^{}]*\}\}|(?m)^shardlight_probe_duration.*$`)
	lineFields = regexp.MustCompile(`"fields":\{[^{}]*\}`)
)

// steady takes from an answer what differs between runs: its cost, its choice of samples, and the order of each line's fields.
func steady(answer string) string {
	return lineFields.ReplaceAllStringFunc(incidental.ReplaceAllString(answer, ""), func(fields string) string {
		pairs := strings.Split(strings.Trim(strings.TrimPrefix(fields, `"fields":`), "{}"), ",")
		slices.Sort(pairs)
		return strings.Join(pairs, ",")
	})
}

// answers puts every question about the minute from start. anchors are by dataset.
func (f *forbidding) answers(r reader, start time.Time, anchors map[string]string, more string) map[string]string {
	answers := map[string]string{}
	for path, list := range questions {
		for _, question := range list {
			for dataset, mark := range marks {
				text := strings.NewReplacer("MARK", mark, "ANCHOR", anchors[dataset], "+", "%2B").Replace(question)
				name := path + "?" + text
				if answers["GET "+name] != "" || strings.Contains(question, "ANCHOR") && anchors[dataset] == "" {
					continue
				}
				params, err := url.ParseQuery(text + "&timeout=1m&" + more)
				if err != nil {
					f.t.Fatal(err)
				}
				if strings.HasPrefix(path, loki.Prefix) {
					params.Set("start", start.Format(time.RFC3339))
					params.Set("end", start.Add(time.Minute).Format(time.RFC3339))
					params.Set("time", params.Get("end"))
				} else if !params.Has("id") {
					params.Set("from", start.Format(time.RFC3339))
					params.Set("to", start.Add(time.Minute).Format(time.RFC3339))
				}
				for _, method := range []string{http.MethodGet, http.MethodPost} {
					answer := r.read(method, f.URLs[0]+path, params)
					r.checkNoMark(name, answer)
					if !strings.HasPrefix(answer, "200 ") && !strings.Contains(name, "probe?q=only_") { // A probe refuses a query that draws a hint.
						f.t.Fatalf("%s: %s", name, answer)
					}
					answers[method+" "+name] = steady(answer)
				}
			}
		}
	}
	return answers
}

// anchors returns a line of each dataset that has any in the minute from start, as the parameters of a context.
func (f *forbidding) anchors(start time.Time) map[string]string {
	anchors := map[string]string{}
	for dataset := range marks {
		params := url.Values{"dataset": {dataset}, "newest": {"1"}, "timeout": {"1m"}, "from": {start.Format(time.RFC3339)}, "to": {start.Add(30 * time.Second).Format(time.RFC3339)}}
		var l api.Line
		_ = json.NewDecoder(strings.NewReader(strings.TrimPrefix(f.admin.read(http.MethodGet, f.URLs[0]+"/api/v1/search", params), "200 "))).Decode(&l)
		if l.ID != "" {
			anchors[dataset] = "id=" + l.ID + "&time=" + l.Time.Format(time.RFC3339Nano)
		}
	}
	return anchors
}

// checkNoMark fails if an answer has a forbidden dataset's name or mark, other than one that the question gave.
func (r reader) checkNoMark(question, answer string) {
	r.t.Helper()
	for dataset, mark := range marks {
		for _, word := range []string{mark, dataset} {
			if !slices.Contains(r.may, dataset) && word != "default" && !strings.Contains(question, word) && strings.Contains(answer, word) {
				r.t.Errorf("%s shows %q: %.600s", question, word, answer)
			}
		}
	}
}

// TestNothingOfAForbiddenDatasetShows requires that no answer to a role changes when the datasets that it may not read
// get lines. That covers what a search for their text would not: counts, hints and the like. Before each
// round an admin asks the same, so that whatever a gateway or a node remembers is of all the datasets.
func TestNothingOfAForbiddenDatasetShows(t *testing.T) {
	t.Parallel()
	p := provider.Start(t)
	f := &forbidding{Secured: clustertest.StartSecured(t, p.Flags()...), t: t}
	f.Apply(teams)
	with := func(flags ...string) *visitor {
		return newVisitor(t, f.Secured, f.MustRun(append([]string{"token", "create", f.Dir, "client"}, flags...)...))
	}
	adminToken, _ := os.ReadFile(filepath.Join(f.Dir, "admin.token"))
	f.admin, f.sender = newVisitor(t, f.Secured, strings.TrimSpace(string(adminToken))), with("--role=sender")
	engineer := newVisitor(t, f.Secured, "")
	p.Next("ana", "hr")
	engineer.expect(200, http.MethodGet, f.URLs[0]+"/api/v1/signin", "")
	readers := map[string]reader{
		"search":   {with("--scope=search"), []string{"default"}},
		"proxy":    {with("--scope=proxy"), []string{"default"}},
		"role":     {with("--role=payments"), []string{"default", "payments"}},
		"engineer": {engineer, []string{"personnel"}},
	}

	// Each reader has a minute of its own, which first gets only the lines that it may read.
	starts, anchors, before := map[string]time.Time{}, map[string]map[string]string{}, map[string]map[string]string{}
	for i, name := range slices.Sorted(maps.Keys(readers)) {
		start, r := time.Now().UTC().Truncate(time.Hour).Add(time.Duration(-1-i)*time.Hour), readers[name]
		for _, dataset := range r.may {
			f.load(dataset, start)
		}
		starts[name], anchors[name] = start, f.anchors(start)
		before[name] = f.answers(r, start, anchors[name], "")
		for dataset := range marks {
			if !slices.Contains(r.may, dataset) {
				f.load(dataset, start)
			}
		}
	}
	round := func(when string) {
		for name, r := range readers {
			all := f.answers(reader{f.admin, slices.Collect(maps.Keys(marks))}, starts[name], anchors[name], "")
			after := f.answers(r, starts[name], anchors[name], "")
			narrowed := f.answers(reader{f.admin, r.may}, starts[name], anchors[name], "dataset="+strings.Join(r.may, ","))
			telling := map[string]bool{}
			for question, want := range before[name] {
				if after[question] != want {
					t.Fatalf("%s, %s: %s changed:\n%s", name, when, question, cmp.Diff(want, after[question]))
				}
				if cursor.ReplaceAllString(narrowed[question], "") != cursor.ReplaceAllString(want, "") {
					t.Fatalf("%s, %s: %s differs for an admin who names the same datasets:\n%s", name, when, question, cmp.Diff(want, narrowed[question]))
				}
				if route, _, _ := strings.Cut(question, "?"); strings.HasPrefix(want, "200 ") && listed.ReplaceAllString(all[question], "") != listed.ReplaceAllString(want, "") {
					telling[route] = true
				}
			}
			if len(telling) != 2*len(questions) {
				t.Errorf("%s, %s: an admin sees more only through %v, so the others were not put to the test", name, when, slices.Sorted(maps.Keys(telling)))
			}
			f.checkWhatAnAdminHandsOver(r, starts[name])
		}
	}
	round("in memory")
	f.seal()
	round("in segments")

	f.MustRun("admin", "delete", "--dataset", "personnel", "--from", "24h", "--yes", "n:=200")
	for _, r := range readers {
		f.checkRefusals(r)
		if status := r.read(http.MethodGet, f.URLs[0]+"/api/v1/cluster", nil); strings.Contains(status, `"deletions"`) {
			t.Errorf("a reader of %v is told how many lines were deleted", r.may)
		}
		f.checkTails(r)
	}
	for _, v := range []*visitor{f.sender, with("--scope=ingest"), with("--scope=metrics"), with("--role=unknown")} {
		for _, path := range append(slices.Collect(maps.Keys(questions)), "/api/v1/tail", "/loki/api/v1/tail", "/api/v1/cluster") {
			v.expect(403, http.MethodGet, f.URLs[0]+path, "")
		}
	}
	// Metrics have the names and sizes of datasets, and nothing of their lines.
	scraper := with("--scope=metrics")
	for _, m := range append(f.Nodes, f.Control, f.Gateways[0]) {
		text := scraper.expect(200, http.MethodGet, strings.Replace(m.StatusURL(), "http:", "https:", 1)+"/metrics", "")
		for _, mark := range marks {
			if strings.Contains(text, mark) {
				t.Errorf("the metrics of %s show %q", m.Name, mark)
			}
		}
	}
	awaitLog(t, f.Gateways[0], `"action":"count"`, `"who":"ana@example.com"`, `"datasets":"personnel"`)
	awaitLog(t, f.Gateways[0], `"action":"count"`, `"who":"ana@example.com"`, `"verdict":"denied"`, "dataset=till")
	awaitLog(t, f.Gateways[0], `"action":"/loki/api/v1/query_range"`, `"who":"ana@example.com"`, `"datasets":"personnel"`, `"q":"{}"`, `"verdict":"complete"`, `"lines":48`)
	awaitLog(t, f.Gateways[0], `"action":"/loki/api/v1/series"`, `"who":"ana@example.com"`, `"verdict":"denied"`)
	awaitLog(t, f.Gateways[0], `"action":"/loki/api/v1/tail"`, `"who":"ana@example.com"`, `"datasets":"personnel"`)
}

var (
	cursor = regexp.MustCompile(`"next":"([^"]*)"`)
	listed = regexp.MustCompile(`"datasets":\[[^]]*\]`)
)

// seal sends long lines of another day until every replica has filled its memory table, and written it as a segment.
func (f *forbidding) seal() {
	yesterday := time.Now().Add(-24 * time.Hour).Format(time.RFC3339)
	clustertest.Eventually(f.t, "a segment in every replica", func() error {
		var filler strings.Builder
		noise := make([]byte, 24<<10)
		for range 100 {
			rand.Read(noise)
			fmt.Fprintf(&filler, `{"time":%q,"message":"%x"}`+"\n", yesterday, noise)
		}
		f.sender.open(http.MethodPost, f.URLs[0]+"/api/v1/ingest", filler.String()).Body.Close()
		for _, n := range f.Nodes {
			replicas, _ := filepath.Glob(filepath.Join(n.Dir, "shards", "*"))
			for _, dir := range replicas {
				if files, _ := filepath.Glob(filepath.Join(dir, "*.seg")); len(files) == 0 {
					return fmt.Errorf("%s has none", dir)
				}
			}
		}
		return nil
	})
}

// checkWhatAnAdminHandsOver uses an admin's cursor, and the IDs of forbidden lines.
func (f *forbidding) checkWhatAnAdminHandsOver(r reader, start time.Time) {
	params := url.Values{"newest": {"10"}, "timeout": {"1m"}, "from": {start.Format(time.RFC3339)}, "to": {start.Add(time.Minute).Format(time.RFC3339)}}
	next := cursor.FindStringSubmatch(f.admin.read(http.MethodGet, f.URLs[0]+"/api/v1/search", params))[1]
	answer := r.read(http.MethodGet, f.URLs[0]+"/api/v1/search", url.Values{"newest": {"10"}, "timeout": {"1m"}, "cursor": {next}})
	if !strings.Contains(answer, marks[r.may[0]]) {
		f.t.Errorf("with an admin's cursor: %s", answer)
	}
	r.checkNoMark("an admin's cursor", answer)
	for _, anchor := range f.anchors(start) {
		params, _ := url.ParseQuery(anchor + "&timeout=1m")
		r.checkNoMark("a line's context", r.read(http.MethodGet, f.URLs[0]+"/api/v1/context", params))
	}
}

// checkRefusals names what the reader may not read, and tries the routes that read no lines.
func (f *forbidding) checkRefusals(r reader) {
	for _, path := range append(slices.Collect(maps.Keys(questions)), "/api/v1/tail") {
		ask := func(datasets ...string) string {
			params := url.Values{"dataset": datasets, "timeout": {"1s"}}
			if strings.HasPrefix(path, loki.Prefix+"query") {
				params.Set("query", "rate({}[1m])")
			}
			return r.read(http.MethodPost, f.URLs[0]+path, params)
		}
		for name, dataset := range map[string]string{"default": "default", "payments": "payments", "till": "payments", "personnel": "personnel"} {
			if slices.Contains(r.may, dataset) {
				continue
			}
			want := strings.ReplaceAll(ask("nowhere"), "nowhere", name) // A refusal does not tell whether a dataset exists.
			for _, got := range []string{ask(name), ask(r.may[0] + "," + name), ask(r.may[0], name)} {
				if !strings.HasPrefix(got, "403 ") || got != want {
					f.t.Errorf("%s for %s: got %s, want %s", path, name, got, want)
				}
			}
		}
	}
	for route, want := range otherRoutes {
		method, path, found := strings.Cut(route, " ")
		if !found {
			method, path = http.MethodGet, route
		}
		if want == 0 {
			continue
		}
		answer := r.read(method, f.URLs[0]+path, nil)
		if !strings.HasPrefix(answer, fmt.Sprint(want, " ")) {
			f.t.Errorf("%s: got %.200s, want %d", route, answer, want)
		}
		r.checkNoMark(route, answer)
	}
}

// checkTails follows new lines: live, and from an admin's cursor. The reader's own come last, so it has passed the others by the end.
func (f *forbidding) checkTails(r reader) {
	const path = "/api/v1/tail"
	follow := func(v *visitor, method string, params url.Values) (*bufio.Scanner, io.Closer) {
		reply, _ := v.ask(method, f.URLs[0]+path, params)
		records := bufio.NewScanner(reply.Body)
		if !records.Scan() || reply.StatusCode != http.StatusOK {
			f.t.Fatal(path, reply.Status, records.Text())
		}
		return records, reply.Body
	}
	admins, closer := follow(f.admin, http.MethodGet, nil)
	var first api.Trailer
	if err := json.Unmarshal(admins.Bytes(), &first); err != nil || first.Checkpoint == nil {
		f.t.Fatalf("a tail began with %s", admins.Text())
	}
	closer.Close()
	live, closer := follow(r.visitor, http.MethodGet, nil)
	defer closer.Close()
	defer f.followLoki(r)()
	for dataset := range marks {
		if !slices.Contains(r.may, dataset) {
			f.load(dataset, time.Now())
		}
	}
	for _, dataset := range r.may {
		f.load(dataset, time.Now())
	}
	resumed, closer := follow(r.visitor, http.MethodPost, url.Values{"cursor": {first.Checkpoint.Cursor}})
	defer closer.Close()
	for _, records := range []*bufio.Scanner{live, resumed} {
		for lines := 0; ; {
			r.checkNoMark(path, records.Text())
			var l api.Line
			if json.Unmarshal(records.Bytes(), &l) == nil && l.ID != "" {
				lines++
				if !strings.Contains(l.Fields["host"], marks[l.Dataset]) || l.Dataset == "" {
					f.t.Errorf("a tail puts a line in the wrong dataset: %s", records.Text())
				}
			}
			if lines == 48*len(r.may) {
				break
			}
			if !records.Scan() {
				f.t.Fatalf("a tail ended after %d lines", lines)
			}
		}
	}
}

// followLoki opens Loki's tail, which starts with stored lines. Its result sends a last line, and reads on until that.
func (f *forbidding) followLoki(r reader) (check func()) {
	ctx, cancel := context.WithTimeout(f.t.Context(), clustertest.Patience)
	options := &websocket.DialOptions{HTTPClient: r.http}
	if r.token != "" {
		options.HTTPHeader = http.Header{"Authorization": {"Bearer " + r.token}, "X-Forwarded-User": {"ana"}}
	}
	conn, _, err := websocket.Dial(ctx, f.URLs[0]+loki.Prefix+"tail?since=6h", options) //nolint:bodyclose // Dial does
	if err != nil {
		f.t.Fatal(err)
	}
	conn.SetReadLimit(-1)
	return func() {
		defer cancel()
		defer conn.CloseNow() //nolint:errcheck // it may be closed already
		last := rand.Text()
		f.sender.expect(200, http.MethodPost, f.URLs[0]+"/api/v1/ingest?dataset="+r.may[0], last)
		for {
			_, message, err := conn.Read(ctx)
			if err != nil {
				f.t.Fatal(err)
			}
			r.checkNoMark("Loki's tail", string(message))
			if strings.Contains(string(message), last) {
				return
			}
		}
	}
}
