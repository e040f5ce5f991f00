package loki_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/loki"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

var few = []entry{
	{origin + 1*second, "paid 5", labels{"app": "web", "level": "WARNING", "trace": "t1"}},
	{origin + 2*second, "paid 7", labels{"app": "web", "level": "info", "trace": "t2"}},
	{origin + 3*second, `{"msg":"slow","req":{"took":"2s","ids":[4,5]}}`, labels{"app": "db", "k8s.pod.name": "db-0"}},
}

// ask adds the minute of the few lines to some parameters, which are not escaped.
func (c *cluster) ask(question string) (int, string) {
	path, rest, _ := strings.Cut(question, "?")
	params := []any{"start", origin, "end", time.Unix(60, origin).UTC().Format(time.RFC3339), "time", origin/second + 60}
	for param := range strings.SplitSeq(rest, "&") {
		name, value, _ := strings.Cut(param, "=")
		params = append(params, name, value)
	}
	return c.get(path, params...)
}

func (c *cluster) expect(question string, status int, part string) {
	c.t.Helper()
	if got, text := c.ask(question); got != status || !strings.Contains(text, part) || !json.Valid([]byte(text)) {
		c.t.Errorf("%s:\ngot  %d %s\nwant %d %s", question, got, text, status, part)
	}
}

func TestEachCall(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.push(few...)
	const perApp, paid = `sum by (app) (count_over_time({}[1m]))`, `{app="web"} | pattern "paid <n>" | unwrap n [1m]) by ()`
	for question, want := range map[string]string{
		`query?query=vector(1)+vector(1)`:                                       `{"status":"success","data":{"resultType":"vector","result":[{"metric":{},"value":[1700000460,"2"]}]}}`,
		`query?query=1 + 2 * 2 ^ 3 ^ 2 % 1000 - 4 - 1`:                          `"resultType":"scalar","result":[1700000460,"20"]`,
		`query?query=topk(1, ` + perApp + `)`:                                   `[{"metric":{"app":"web"},"value":[1700000460,"2"]}]`,
		`query?query=bottomk(1, ` + perApp + `)`:                                `[{"metric":{"app":"db"},"value":[1700000460,"1"]}]`,
		`query?query=sort_desc(` + perApp + `)`:                                 `"2"]},{"metric":{"app":"db"}`,
		`query?query=1 < ` + perApp:                                             `[{"metric":{"app":"web"},"value":[1700000460,"2"]}]`,
		`query?query=vector(1) / on () group_right ` + perApp:                   `{"app":"web"},"value":[1700000460,"0.5"]`,
		`query?query=first_over_time(` + paid:                                   `"5"]`,
		`query?query=last_over_time(` + paid:                                    `"7"]`,
		`query?query=absent_over_time({app="x", a=~"b"}[1m])`:                   `[{"metric":{"app":"x"},"value":[1700000460,"1"]}]`,
		`query?query=absent_over_time({app="web"}[1m])`:                         `"result":[]`,
		`query?query=sum_over_time({} | unwrap duration(req_took) [1m])`:        `[{"metric":{"app":"db","detected_level":"unknown","k8s_pod_name":"db-0","service_name":"db"},"value":[1700000460,"2"]}]`,
		`query?query=label_replace(` + perApp + `, "x", "$1!", "app", "w(.*)")`: `{"app":"web","x":"eb!"}`,

		`query_range?query={}&limit=1&direction=FORWARD`:                                                                       `[{"stream":{"app":"web","detected_level":"warn","level":"WARNING","service_name":"web","trace":"t1"},"values":[["1700000401000000000","paid 5"]]}]`,
		`query_range?query={} |> "paid <_>" | keep app`:                                                                        `[{"stream":{"app":"web"},"values":[["1700000402000000000","paid 7"],["1700000401000000000","paid 5"]]}]`,
		`query_range?query={k8s_pod_name="db-0"} | json | json id="req.ids[1]" | line_format "{{.msg}} {{.req_took}} {{.id}}"`: `"slow 2s 5"`,
		`query_range?query={app="db"} | line_format "a=\"b c\" d==e f=1" | logfmt --strict | keep a, f`:                        `"__error__":"LogfmtParserErr","__error_details__":"the line is not valid logfmt","a":"b c"}`,
		`query_range?query={app="db"} | line_format "{{repeat 99999999999 .app}}"`:                                             `"TemplateFormatErr"`,
		`query_range?query={app="db"} | label_format message=app | message="db" | keep message`:                                `{"message":"db"},"values":[["1700000403000000000","{\"msg\":\"slow\",`,
		`query_range?query={app="db"} | line_format "" | keep app`:                                                             `{"app":"db"},"values":[["1700000403000000000",""]]`,

		`labels`:                                  `["app","k8s_pod_name","service_name"]`,
		`labels?query={app="web"}`:                `["app","service_name"]`,
		`label/app/values`:                        `["db","web"]`,
		`label/__stream_shard__/values`:           `"data":[]`,
		`series?match[]={app=~"w.*"}`:             `[{"app":"web","service_name":"web"}]`,
		`index/stats?query={app="web"}`:           `{"bytes":12,"chunks":0,"entries":2,"streams":1}`,
		`index/volume?query={service_name=~".+"}`: `[{"metric":{"service_name":"db"},"value":[1700000460,"46"]},{"metric":{"service_name":"web"},"value":[1700000460,"12"]}]`,
		`detected_labels`:                         `{"detectedLabels":[{"cardinality":2,"label":"app"},`,
		`detected_fields?query={}`:                `{"cardinality":1,"label":"req_took","parsers":null,"type":"duration"}`,
		`detected_field/trace/values?query={}`:    `"values":["t1","t2"]`,
		`patterns?query={app="web"}&step=10s`:     `[{"pattern":"paid \u003c_\u003e","samples":[[1700000400,2]]}]`,
		`drilldown-limits`:                        `"volume_enabled":true`,
	} {
		c.expect(question, http.StatusOK, want)
	}
	for question, want := range map[string]string{
		`query_range?query={app=web}`:                          "parse error at line 1, col 6",
		`query_range?query={}&limit=10001`:                     "limit must be",
		`query_range?query={}&direction=up`:                    "direction must be",
		`query_range?query={}&start=yesterday`:                 "start must be",
		`query_range?query={}&end=5`:                           "end is before start",
		`query_range?query={}&interval=5s`:                     "not supported",
		`query_range?query=vector(1)&step=1ms`:                 "use a longer step",
		`query_range?query=vector(1)&step=0`:                   "step must be",
		`query?query={}`:                                       "query_range",
		`labels?query=vector(1)`:                               "no metric",
		`label/a.b/values`:                                     "is no label",
		`tail?query={}`:                                        "WebSocket",
		`query_range?query={}` + strings.Repeat("| json ", 40): "32 stages",
	} {
		c.expect(question, http.StatusBadRequest, want)
	}

	c.header.Set("X-Loki-Response-Encoding-Flags", "categorize-labels")
	c.expect(`query_range?query={trace="t2"}`, http.StatusOK, `"encodingFlags":["categorize-labels"],"result":[{"stream":{"app":"web","service_name":"web"},`+
		`"values":[["1700000402000000000","paid 7",{"structuredMetadata":{"detected_level":"info","level":"info","trace":"t2"}}]]}]`)

	if status, text := c.do(http.MethodPost, "/api/v1/admin/apply", []byte(`{"settings": "{loki: {labels: [trace]}, datasets: {other: {}}}", "confirm": true}`)); status != http.StatusOK {
		t.Fatal(text)
	}
	clustertest.Eventually(t, "the new labels", func() error {
		if _, text := c.ask("labels"); !strings.Contains(text, `["service_name","trace"]`) {
			return fmt.Errorf("got %s", text)
		}
		return nil
	})
	c.header.Set("X-Scope-OrgID", "other")
	c.expect("label/app/values", http.StatusOK, `"data":[]`)
	c.expect("label/app/values?dataset=default", http.StatusBadRequest, "not both")
	c.expect("index/volume_range", http.StatusNotFound, "not supported")
	c.header.Set("X-Scope-OrgID", "other|default")
	c.expect("label/app/values", http.StatusOK, `["db","web"]`)

	defer c.PauseShard(1)()
	for _, path := range []string{"query_range", "labels", "label/app/values", "series", "index/stats", "index/volume", "detected_labels", "detected_fields", "detected_field/a/values", "patterns"} {
		c.expectPartial(path + "?query={}")
	}
	c.expectPartial("query?query=sum(rate({}[1m])) or vector(0)")
}

// expectPartial allows for a gateway that is too slow to start the call, and so says that it is busy.
func (c *cluster) expectPartial(question string) {
	clustertest.Eventually(c.t, "an answer to "+question, func() error {
		status, text := c.ask(question + "&timeout=300ms")
		if status == http.StatusTooManyRequests {
			return fmt.Errorf("got %s", text)
		}
		if status != http.StatusServiceUnavailable || !strings.Contains(text, "1] are missing") {
			c.t.Errorf("%s: got %d %s", question, status, text)
		}
		return nil
	})
}

func TestAnswersEqualThoseOfOurOwnAPI(t *testing.T) {
	t.Parallel()
	c, d := start(t), newDice(t)
	for range 10 {
		var records []clustertest.Record
		for range 200 {
			records = append(records, clustertest.Record{
				"time": time.Unix(0, origin+1+d.Int64N(59*second)), "message": fmt.Sprint(pick(d, "order failed: ", "order paid: "), d.IntN(100)),
				"level": pick(d, "info", "error"), "service": pick(d, "cart", "till"), "host": fmt.Sprint("web-", d.IntN(9)),
			})
		}
		c.Save(records...)
	}
	own := func(path string, params ...any) string {
		_, text := c.get("/api/v1/"+path, append(params, "from", time.Unix(0, origin).Format(time.RFC3339), "to", time.Unix(60, origin).Format(time.RFC3339))...)
		return text
	}
	const ours, theirs = "service:=cart failed", `{service_name="cart"} |= "failed"`

	var entries []string
	for record := range strings.Lines(own("search", "q", ours, "newest", 100, "order", "desc")) {
		var l api.Line
		if json.Unmarshal([]byte(record), &l) == nil && l.ID != "" {
			entries = append(entries, fmt.Sprintf(`["%d",%q]`, l.Time.UnixNano(), l.Message))
		}
	}
	c.expect("query_range?query="+theirs+" | keep service", http.StatusOK, `"values":[`+strings.Join(entries, ",")+"]")

	var count api.Count
	_ = json.Unmarshal([]byte(own("count", "q", ours, "step", "10s", "by", "level")), &count)
	for _, level := range []string{"info", "error"} {
		var points []string
		for _, b := range count.Buckets {
			if *b.Value == level {
				points = append(points, fmt.Sprintf(`[%d,"%d"]`, b.Time.Unix()+10, b.Count))
			}
		}
		c.expect("query_range?step=10000ms&query=sum by (level, detected_level) (count_over_time("+theirs+" | drop __error__[10s]))", http.StatusOK,
			fmt.Sprintf(`{"metric":{"detected_level":%q,"level":%[1]q},"values":[%s]}`, level, strings.Join(points, ",")))
	}
	c.expect("index/stats?query="+theirs, http.StatusOK, fmt.Sprintf(`"entries":%d,"streams":9`, count.Total))
	c.expect("patterns?step=1m&query="+theirs, http.StatusOK, fmt.Sprintf(`"samples":[[1700000400,%d]]`, count.Total))

	var fields api.Fields
	_ = json.Unmarshal([]byte(own("fields", "q", ours, "field", "host")), &fields)
	var hosts, series []string
	for _, v := range fields.Values {
		hosts, series = append(hosts, `"`+v.Value+`"`), append(series, keyOf(labels{"host": v.Value, "service": "cart", "service_name": "cart"}))
	}
	list := func(items []string) string { return "[" + strings.Join(slices.Sorted(slices.Values(items)), ",") + "]" }
	c.expect("label/host/values?query="+theirs, http.StatusOK, list(hosts))
	c.expect("detected_field/host/values?query="+theirs, http.StatusOK, list(hosts))
	c.expect("series?match[]="+theirs, http.StatusOK, list(series))
}

func TestTail(t *testing.T) {
	t.Parallel()
	c, web := start(t), labels{"app": "web"}
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	c.push(entry{time.Now().UnixNano() - 30*second, "seen before", web}, entry{time.Now().UnixNano() + 3600*second, "seen ahead", web})
	address := c.URL() + loki.Prefix + "tail?query=" + url.QueryEscape(`{app="web"} |= "seen"`)
	_, refusal, err := websocket.Dial(ctx, address, &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {"https://other.example"}}}) //nolint:bodyclose // Dial does
	if err == nil || refusal.StatusCode != http.StatusForbidden {
		t.Fatal("another site's page got", err)
	}
	conn, _, err := websocket.Dial(ctx, address, nil) //nolint:bodyclose // Dial does
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(websocket.StatusNormalClosure, "")
	var all string
	await := func(text string) {
		for !strings.Contains(all, text) {
			_, message, err := conn.Read(ctx)
			if err != nil || !json.Valid(message) {
				t.Fatalf("awaiting %q after %s: %s, %v", text, all, message, err)
			}
			all += string(message)
		}
	}
	await(`{"stream":{"app":"web","detected_level":"unknown","service_name":"web"},"values":[["`)
	c.push(entry{time.Now().UnixNano(), "Seen in capitals", web}, entry{origin, "seen late", web})
	await("seen late")
	resume := c.PauseShard(0)
	await("shardlight: shards [")
	resume()
	c.WaitHealthy()
	c.push(entry{time.Now().UnixNano(), "seen after", web})
	await("seen after")
	if strings.Count(all, `"seen `) != 4 || strings.Contains(all, "capitals") {
		t.Error("want each of four lines once, and got", all)
	}
	c.push(entry{time.Now().UnixNano(), `{"msg":"paid","by":"seen"}`, web})
	await(`{\"msg\":\"paid\",\"by\":\"seen\"}`)
	conn.SetReadLimit(64 << 10) // A gateway must not gather a burst into one message.
	burst := slices.Repeat([]entry{{time.Now().UnixNano(), strings.Repeat("unseen", 100) + " in a burst", web}}, 1000)
	c.push(burst...)
	for all = ""; strings.Count(all, "in a burst") < len(burst); {
		all = strings.ReplaceAll(all, "unseen", "")
		await("unseen")
	}
	conn.CloseRead(ctx)
	c.Gateways[0].Stop()
	if log := c.Gateways[0].Output(); !strings.Contains(log, `"status":101`) {
		t.Error("the gateway stopped before its open tail had ended, and been audited:", log)
	}
}
