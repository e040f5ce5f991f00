package cases

import (
	"encoding/json"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// bodies are lines as programs write them, each with the fields that it must get.
var bodies = []struct {
	text   string
	fields map[string]string
}{
	{`{"level":"error","msg":"card declined","order":"77-9001","card":{"kind":"visa"}}`,
		map[string]string{"level": "error", "order": "77-9001", "card.kind": "visa"}},
	{`level=error msg="card declined" order=77-9002`,
		map[string]string{"level": "error", "order": "77-9002"}},
	{`2026-05-01 10:00:00,100 ERROR [main] c.e.Shop - card declined for 77-9003`,
		map[string]string{"level": "error"}},
	{"2026-05-01T10:00:00Z\terror\tshop/pay.go:7\tcard declined\t" + `{"order": "77-9004"}`,
		map[string]string{"level": "error", "order": "77-9004"}},
	{`2026/05/01 10:00:00 ERROR card declined order=77-9005 user=ann`,
		map[string]string{"level": "error", "order": "77-9005", "user": "ann"}},
	{`[pod/web-7/app] {"level":"error","msg":"card declined","order":"77-9006"}`,
		map[string]string{"level": "error", "order": "77-9006", "pod": "web-7", "container": "app"}},
	{`192.0.2.7 - - [01/May/2026:10:00:00 +0000] "POST /pay/77-9007 HTTP/1.1" 502 9 "-" "curl/8"`,
		map[string]string{"client_ip": "192.0.2.7", "method": "POST", "path": "/pay/77-9007", "protocol": "HTTP/1.1",
			"status": "502", "bytes": "9", "user_agent": "curl/8"}},
}

type object = map[string]any

var sentAt = time.Date(2026, 5, 1, 10, 0, 0, 0, time.UTC)

// httpRoutes wrap a body as each kind of sender does, under the host that they are given.
var httpRoutes = []struct {
	name, path string
	wrap       func(host, body string) string
}{
	{"json", "/api/v1/ingest", func(host, body string) string {
		return encode(object{"time": sentAt, "host": host, "message": body})
	}},
	{"fluent", "/api/v1/ingest", func(host, body string) string {
		return encode(object{"date": sentAt.Unix(), "host": host, "log": body + "\n"})
	}},
	{"bulk", "/_bulk", func(host, body string) string {
		return encode(object{"create": object{}}) + encode(object{"@timestamp": sentAt, "host": host, "message": body})
	}},
	{"loki", "/loki/api/v1/push", func(host, body string) string {
		entry := []string{strconv.FormatInt(sentAt.UnixNano(), 10), body}
		return encode(object{"streams": []object{{"stream": object{"host": host}, "values": []any{entry}}}})
	}},
	{"otlp", "/v1/logs", func(host, body string) string {
		record := object{
			"timeUnixNano": strconv.FormatInt(sentAt.UnixNano(), 10), "body": object{"stringValue": body},
			"attributes": []object{{"key": "host", "value": object{"stringValue": host}}},
		}
		return encode(object{"resourceLogs": []object{{"scopeLogs": []object{{"logRecords": []object{record}}}}}})
	}},
}

func encode(value object) string {
	text, _ := json.Marshal(value)
	return string(text) + "\n"
}

// testRoutes sends the same lines by every route, and expects the same fields.
func testRoutes(t *testing.T, cluster *clustertest.Cluster) {
	routes := []string{"ship", "syslog"}
	var file, syslog strings.Builder
	for _, body := range bodies {
		fmt.Fprintln(&file, body.text)
		fmt.Fprintf(&syslog, "<11>1 %s by-syslog - - - - %s\n", sentAt.Format(time.RFC3339), body.text)
	}
	ship(cluster, t.TempDir(), writeFile(t, t.TempDir(), "routes.log", file.String()), "--field", "host=by-ship", "--field", "log_file=")
	writeSyslog(t, cluster, syslog.String())
	for _, route := range httpRoutes {
		routes = append(routes, route.name)
		for _, body := range bodies {
			post(t, cluster, route.path, "application/json", route.wrap("by-"+route.name, body.text))
		}
	}

	for _, route := range routes {
		for i, body := range bodies {
			lines, _, err := search(t, cluster, fmt.Sprintf("host:=by-%s 77-900%d", route, i+1), "", "")
			if err != nil || len(lines) != 1 {
				t.Errorf("by %s, %q is in %d lines (error: %v)", route, body.text, len(lines), err)
				continue
			}
			got, want := lines[0].Fields, maps.Clone(body.fields)
			want["host"] = "by-" + route
			if route == "syslog" { // Its priority is the sender's own level.
				want["level"], want["facility"] = "error", "user"
				delete(got, "level_original")
			}
			if level, has := got["level"]; has {
				got["level"] = strings.ToLower(level)
			}
			if !maps.Equal(got, want) || !lines[0].Time.Truncate(time.Second).Equal(sentAt) {
				t.Errorf("by %s, %q\n got %v at %v\nwant %v", route, body.text, got, lines[0].Time, want)
			}
		}
	}
}
