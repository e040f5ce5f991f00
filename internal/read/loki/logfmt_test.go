package loki_test

import (
	"net/http"
	"testing"
)

func TestLogfmtFindsThePairsThatIngestTookOut(t *testing.T) {
	t.Parallel()
	c := start(t)
	const lines = `{"time":"2023-11-14T22:20:01Z","message":"card declined","app":"shipped","status":"500","req.took":"3s"}
{"time":"2023-11-14T22:20:02Z","message":"retry status=1","app":"inner","status":"502"}
{"time":"2023-11-14T22:20:03Z","message":"a=1 a=2 b=3","app":"whole"}`
	if status, text := c.do(http.MethodPost, "/api/v1/ingest", []byte(lines)); status != http.StatusOK {
		t.Fatal(status, text)
	}
	c.push(entry{origin + 4, `{"msg":"paid","status":200}`, labels{"app": "pushed"}})
	const none = `"result":[]`
	for question, want := range map[string]string{
		`query_range?query={app="shipped"} | logfmt status | status>=500`:                                 `"card declined"`,
		`query_range?query={app="shipped"} | logfmt code="status" | code="500"`:                           `"card declined"`,
		`query?query=sum(sum_over_time({app="shipped"} | logfmt t="req.took" | unwrap duration(t) [1m]))`: `"3"]`,
		`query?query=sum by (status) (count_over_time({app="shipped"} | logfmt status [1m]))`:             `{"status":"500"}`,
		`query_range?query={app="shipped"} | logfmt msg | line_format "{{.msg}}!"`:                        `"card declined!"`,
		`query_range?query={app="shipped"} | logfmt | msg="card declined"`:                                `"card declined"`,
		`query_range?query={app="shipped"} | line_format "x=1" | logfmt status | status="500"`:            none,
		`query_range?query={app="inner"} | logfmt status | keep status`:                                   `{"status":"1"}`,
		`query_range?query={app="whole"} | logfmt a, b, msg | keep a, b, msg`:                             `{"a":"1","b":"3"}`,
		`query_range?query={app="pushed"} | logfmt status | status="200"`:                                 none,
		`query_range?query={app="pushed"} | logfmt | msg=~".*paid.*" | msg!="paid"`:                       none,
	} {
		c.expect(question, http.StatusOK, want)
	}
}
