package loki_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	diff "github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/internal/read/loki"
)

// clashing is a line whose stream, metadata and text draw on the same few names, most of which mean something to ingest.
type clashing struct {
	stream, metadata labels
	parser, text     string
	// given and parsed are its labels by Loki's rules, before and after its parser.
	given, parsed labels
}

var clashingNames = []string{"app", "service", "service_name", "name", "component", "job", "level", "severity", "hostname", "traceID", "time", "message", "msg", "tier", "pod_id"}

func (d dice) clashingValue() string {
	return pick(d, "web", "db", "WARNING", "0AF7651916CD43DD8448EB211C80319C", "2023-11-14T22:20:00Z")
}

func (d dice) clashing() clashing {
	l := clashing{stream: labels{}, metadata: labels{}, parser: pick(d, "json", "logfmt")}
	for range d.IntN(3) {
		l.stream[pick(d, clashingNames...)] = d.clashingValue()
		l.metadata[pick(d, clashingNames...)] = d.clashingValue()
	}
	s := l.stream
	s["parser"] = l.parser
	l.given = maps.Clone(s)
	l.given["service_name"] = cmp.Or(s["service_name"], s["service"], s["app"], s["name"], s["component"], s["job"], "unknown_service")
	beside := func(name string) string {
		if l.given[name] != "" {
			return name + "_extracted"
		}
		return name
	}
	for name, value := range l.metadata {
		l.given[beside(name)] = value
	}
	var pairs []string
	found := labels{}
	for range 1 + d.IntN(4) {
		name, value := pick(d, clashingNames...), d.clashingValue()
		pairs = append(pairs, fmt.Sprintf(map[string]string{"json": "%q:%q", "logfmt": "%s=%s"}[l.parser], name, value))
		found[beside(name)] = cmp.Or(found[beside(name)], value)
	}
	l.text, l.parsed = strings.Join(pairs, " "), maps.Clone(l.given)
	if l.parser == "json" {
		l.text = strings.ReplaceAll("{"+strings.Join(pairs, ",")+"}", "web", pick(d, "web", "web", `\u0077eb`))
	}
	maps.Copy(l.parsed, found)
	return l
}

func (c *cluster) pushClashing(lines ...clashing) {
	c.t.Helper()
	var streams []any
	for i, l := range lines {
		streams = append(streams, map[string]any{"stream": l.stream, "values": [][]any{{fmt.Sprint(origin + 1 + int64(i)), l.text, l.metadata}}})
	}
	body, _ := json.Marshal(map[string]any{"streams": streams})
	if status, text := c.do(http.MethodPost, loki.Prefix+"push", body); status != http.StatusNoContent {
		c.t.Fatal(status, text)
	}
}

// expectSeries compares a count with that of the series that each line should be in, if any.
func (c *cluster) expectSeries(query string, lines []clashing, seriesOf func(clashing) (labels, bool)) {
	c.t.Helper()
	got, want := map[string]int{}, map[string]int{}
	for _, l := range lines {
		if own, counts := seriesOf(l); counts {
			want[keyOf(own)]++
		}
	}
	for _, r := range c.results(c.get("query", "query", query, "time", origin+60*second)) {
		count, _ := strconv.Atoi(r.Value[1].(string))
		got[keyOf(only(r.Metric, true, "detected_level"))] += count
	}
	if !maps.Equal(got, want) {
		c.t.Fatalf("%s:\n%.3000s", query, diff.Diff(want, got))
	}
}

func TestAPushedLineHasTheLabelsThatLokiGivesIt(t *testing.T) {
	t.Parallel()
	c, d := start(t), newDice(t)
	lines := make([]clashing, 1500)
	for i := range lines {
		lines[i] = d.clashing()
	}
	c.pushClashing(lines...)
	for range 2 {
		for _, parser := range []string{"json", "logfmt"} {
			c.expectSeries(fmt.Sprintf(`count_over_time({parser=%q} | %[1]s [1m])`, parser), lines, func(l clashing) (labels, bool) { return l.parsed, l.parser == parser })
		}
		many := []string{"app", "service", "service_name", "name", "component", "job", "level", "severity", "hostname", "traceID", "time", "tier"}
		c.expectSeries(`sum by (service_name) (sum by (`+strings.Join(many, ",")+`) (count_over_time({}[1m])))`, lines, func(l clashing) (labels, bool) {
			return only(l.given, false, "service_name"), true
		})
		for range *queries / 4 {
			c.checkOneLabel(d, lines)
		}
		if _, text := c.get("/api/v1/search", "q", "unknown OR parser", "from", "2023-11-14T22:00:00Z", "to", "2023-11-14T23:00:00Z"); strings.Contains(text, `"shard":`) {
			t.Errorf("a search sees hidden fields: %.500s", text)
		}
		c.seal()
	}
}

// checkOneLabel leaves aside the lines in which Loki lacks the label, since ingest may have read it there.
func (c *cluster) checkOneLabel(d dice, lines []clashing) {
	c.t.Helper()
	name, value, parser := pick(d, clashingNames...)+pick(d, "", "", "_extracted"), d.clashingValue(), pick(d, "json", "logfmt")
	matcher := name + pick(d, `="`+value+`"`, `=~"x|`+value+`"`, `=~"`+value+`.*"`)
	for logs, labelsOf := range map[string]func(clashing) labels{
		fmt.Sprintf(`{parser=%q, %s}`, parser, matcher):          func(l clashing) labels { return l.given },
		fmt.Sprintf(`{parser=%q} | %[1]s | %s`, parser, matcher): func(l clashing) labels { return l.parsed },
	} {
		var found []string
		for _, r := range c.results(c.get("query_range", "query", logs, "start", origin, "end", origin+60*second, "limit", len(lines))) {
			for _, v := range r.Values {
				found = append(found, v[0].(string))
			}
			if r.Stream[name] != value {
				c.t.Fatalf("%s gives %v", logs, r.Stream)
			}
		}
		for i, l := range lines {
			if own := labelsOf(l)[name]; l.parser == parser && own != "" && (own == value) != slices.Contains(found, fmt.Sprint(origin+1+int64(i))) {
				c.t.Fatalf("%s is wrong about %+v", logs, l)
			}
		}
	}
}

func TestAMaskReachesAHiddenLabel(t *testing.T) {
	t.Parallel()
	c := start(t)
	if status, text := c.do(http.MethodPost, "/api/v1/admin/apply", []byte(`{"settings": "{rules: [{mask: 'name=\\S+', with: X}]}", "confirm": true}`)); status != http.StatusOK {
		t.Fatal(status, text)
	}
	c.pushClashing(clashing{stream: labels{"name": "hunter2"}, text: "a"}, clashing{stream: labels{"name": "hunter3"}, metadata: labels{"name": "hunter4"}, text: "b"})
	if _, text := c.ask(`query_range?query={}`); strings.Contains(text, "hunter") || !strings.Contains(text, `"service_name":"X"`) {
		t.Error(text)
	}
	c.pushClashing(clashing{stream: labels{"name": "db", "job": "db"}, metadata: labels{"name": "db"}, text: "c"})
	c.expect(`query_range?query={job="db"}`, http.StatusOK, `"name":"X","name_extracted":"X"`)
	c.pushClashing(clashing{stream: labels{"component": "pg"}, text: `{"msg":"d","name":"pg"}`})
	c.expect(`query_range?query={component="pg"}`, http.StatusOK, `"service_name":"pg"`)
	c.pushClashing(clashing{stream: labels{"component": "mq"}, metadata: labels{"name": "mq"}, text: "e"})
	c.expect(`query_range?query={component="mq"}`, http.StatusOK, `"service_name":"mq"`)
}

func TestALabelOfOneOperandDoesNotSplitTheOther(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.push(entry{origin + 1, "msg=paid user=ann", labels{"app": "web"}}, entry{origin + 2, "msg=paid user=bo", labels{"app": "web"}})
	c.expect(`query?query=max(count_over_time({app="web"}[1m])) or sum by (user) (count_over_time({app="db"}[1m]))`, http.StatusOK, `"2"]`)
}

func TestParsersOnALineOfAnotherProtocol(t *testing.T) {
	t.Parallel()
	c := start(t)
	body := `{"time":"2023-11-14T22:20:01Z","log":"msg=paid user=ann tier=api tier=db"}
{"time":"2023-11-14T22:20:02Z","msg":"served","status":"done","http":{"status":500}}`
	if status, text := c.do(http.MethodPost, "/api/v1/ingest", []byte(body)); status != http.StatusOK {
		t.Fatal(status, text)
	}
	c.expect(`query_range?query={} | logfmt | tier="api"`, http.StatusOK, "msg=paid")
	c.expect(`query_range?query={} | logfmt | regexp "by (?P<user>.*)" | user="ann"`, http.StatusOK, "msg=paid")
	c.expect(`query_range?query={} | json state="status", status="http.status" | status="500" | state="done"`, http.StatusOK, "served")
}

func TestAPairInTheTextDoesNotSplitASeries(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.push(entry{origin + 1, "msg=refused host=db1", labels{"job": "a"}}, entry{origin + 2, "msg=refused host=db2", labels{"job": "a"}})
	c.expect(`query?query=count_over_time({job="a"}[1m]) > 1`, http.StatusOK, `"job":"a","service_name":"a"`)
}

func TestStreamsThatDifferInAnyLabelAreTwoSeries(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.push(entry{origin + 1, "up", labels{"job": "a", "tier": "web"}}, entry{origin + 2, "up", labels{"job": "a", "tier": "db"}})
	c.expect(`query?query=count(count_over_time({job="a"}[1m]))`, http.StatusOK, `"2"]`)
}

func TestAChanceWordInMaskedTextLeavesTheService(t *testing.T) {
	t.Parallel()
	c := start(t)
	if status, text := c.do(http.MethodPost, "/api/v1/admin/apply", []byte(`{"settings": "{rules: [{mask: 'postgres://\\S+'}]}", "confirm": true}`)); status != http.StatusOK {
		t.Fatal(status, text)
	}
	c.push(entry{origin + 1, "cannot reach postgres://db/a", labels{"component": "postgres", "engine": "postgres"}})
	c.expect(`query_range?query={service_name="postgres"}`, http.StatusOK, "cannot reach [masked]")
}

func TestAParserKeepsTheValueThatIsBesideALabel(t *testing.T) {
	t.Parallel()
	c := start(t)
	body := `{"time":"2023-11-14T22:20:01Z","app":"web","app_extracted":"own","msg":"GET app=inner"}
{"time":"2023-11-14T22:20:02Z","app":"db","msg":"PUT app=inner"}`
	if status, text := c.do(http.MethodPost, "/api/v1/ingest", []byte(body)); status != http.StatusOK {
		t.Fatal(status, text)
	}
	c.expect(`query_range?query={app="web"} | logfmt`, http.StatusOK, `"app_extracted":"own"`)
	c.expect(`query?query=sum by (app_extracted) (count_over_time({app="web"} | logfmt [1h]))&time=2023-11-14T22:30:00Z`, http.StatusOK, `"app_extracted":"own"`)
	c.expect(`query_range?query={app="db"} | logfmt | pattern "<app> "`, http.StatusOK, `"app_extracted":"inner"`)
}
