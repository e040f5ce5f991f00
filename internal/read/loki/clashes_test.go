package loki_test

import (
	"net/http"
	"testing"
)

func TestWhatIngestReadDoesNotChangeWhatAParserGives(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.push(
		entry{origin + 1, `GET /api/users/7 200`, labels{"app": "web"}},
		entry{origin + 2, `GET /logo.png 200`, labels{"app": "web"}},
		entry{origin + 3, `user=ann name=bo ns=1700000400000000001`, labels{"app": "pairs", "service": ""}},
		entry{origin + 4, `{"msg":"paid","app":"inner","status":"ok","reply":{"code":500}}`, labels{"app": "json"}},
		entry{origin + 5, `{"log":"level=error msg=boom","stream":"stderr"}`, labels{"app": "docker"}},
	)
	const paths = `{app="web"} | regexp "GET (?P<path>/api/[a-z]+)"`
	for question, want := range map[string]string{
		`query?query=sum by (path) (count_over_time(` + paths + `[1m]))`:                                      `[{"metric":{},"value":[1700000460,"1"]},{"metric":{"path":"/api/users"},`,
		`query_range?query=` + paths + ` | path="/api/users"`:                                                 `GET /api/users/7`,
		`query_range?query={app="web"} | pattern "GET /api/<path>/" | pattern "GET /l<path>." | keep path`:    `{"path":"users"}`,
		`query_range?query={app="web"} | pattern "<app> " | keep app, app_extracted`:                          `{"app":"web","app_extracted":"GET"}`,
		`query_range?query={app="pairs"} | logfmt user="name" | keep user`:                                    `{"user":"bo"}`,
		`query_range?query={app="json"} | json status="reply.code" | keep status`:                             `{"status":"500"}`,
		`query_range?query={app="json"} | json status | keep status`:                                          `{"status":"ok"}`,
		`query?query=sum by (app_extracted) (count_over_time({app="json"} | json [1m]))`:                      `{"app_extracted":"inner"}`,
		`query_range?query={app="docker"} | json | line_format "{{.log}}" | logfmt | line_format "{{.msg}}!"`: `"boom!"`,
		`query_range?query={service_name="pairs"}`:                                                            `"service_name":"pairs"`,
		`query_range?query={app="pairs"} | line_format "{{add .ns 1}}"`:                                       `"1700000400000000002"]`,
	} {
		c.expect(question, http.StatusOK, want)
	}
}
