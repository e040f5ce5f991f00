//go:build external

package web_test

import (
	"net/http"
	"sync/atomic"
	"testing"
)

func TestFieldsThatWereLeftOutWaitForAClick(t *testing.T) {
	t.Parallel()
	const busy = `"summary":{"status":"busy","answered":[],"missing":[{"shard":0,"reason":"left out"}]}`
	s := newScript(t)
	s.reply("parse", `{}`)
	s.reply("search", lineAt(1, "a"), summary(complete), `{"histogram":{"total":1,"buckets":[],"summary":{`+complete+`}}}`,
		`{"fields":{"names":[],`+busy+`}}`, `{"fields":{"field":"host","values":[],`+busy+`}}`)
	var asked atomic.Int32
	s.replies.Store("fields", func(*http.Request) string {
		asked.Add(1)
		return `{"names":["host"],"values":[{"value":"web-17","count":1}],"total":1,"summary":{` + complete + `}}`
	})
	b := openBrowser(t, s.url)
	b.expect(".rows", "line 1")
	b.expect(".fields:not(.stale)", "the fields were left out")
	if asked.Load() > 0 {
		t.Error("the page asked a busy cluster for the fields")
	}
	b.click(".fields button", "Load fields")
	b.expect(".fields", "web-17")
	b.expectNo(".fields", "left out")
}
