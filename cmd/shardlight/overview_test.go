package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAnOverviewSaysThatItsListsWereLeftOut(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		const complete = `"summary":{"status":"complete","answered":[0],"missing":[]}`
		fmt.Fprintln(w, `{"id":"1","shard":0,"time":"2027-01-05T10:00:00Z","message":"match","fields":{}}`)
		fmt.Fprintln(w, `{`+complete+`}`)
		fmt.Fprintln(w, `{"histogram":{"buckets":[],`+complete+`}}`)
		fmt.Fprintln(w, `{"fields":{"field":"host","values":[],"summary":{"status":"busy","answered":[],"missing":[{"shard":0,"reason":"left out"}]}}}`)
	}))
	defer gateway.Close()
	got := clustertest.Run(t, nil, "overview", "--url", gateway.URL, "--field", "host", "match")
	if got.Code != exitPartial || !strings.Contains(got.Stdout, "match") || !strings.Contains(got.Stderr, "values were left out") {
		t.Errorf("got %+v", got)
	}
}
