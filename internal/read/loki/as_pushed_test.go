package loki_test

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestADeleteFindsAPushedIDInBase64(t *testing.T) {
	t.Parallel()
	const id = "CvdlGRbNQ92ESOshHIAxnQ=="
	c := start(t)
	c.push(entry{origin + 1, `{"msg":"paid","trace_id":"` + id + `"}`, labels{"app": "web"}})
	c.expect(`query_range?query={app="web"}`, http.StatusOK, id)
	got := c.Run("admin", "delete", `"`+id+`"`, "--from", time.Unix(0, origin).UTC().Format(time.RFC3339), "--yes")
	if status, text := c.ask(`query_range?query={app="web"}`); status != http.StatusOK || strings.Contains(text, id) {
		t.Errorf("after %+v: %d %s", got, status, text)
	}
}

func TestASelectorFindsItsWholeStream(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.push(entry{origin + 1, `level=error msg=failed service=billing`, labels{"app": "web"}})
	c.expect(`query_range?query={service_name="web"}`, http.StatusOK, "msg=failed")
}

func TestParsersGiveTheLabelsOfTheText(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.push(entry{origin + 1, `msg=paid component=api component=db`, labels{"app": "web"}})
	c.expect(`query_range?query={app="web"} | logfmt | component=~"api|db"`, http.StatusOK, "msg=paid")
}
