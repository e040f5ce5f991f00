package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// quietGateway has a match in a range of one day, and its neighbour two hours before.
func quietGateway(t *testing.T) (url string) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if window, _ := time.ParseDuration(r.FormValue("window")); window >= 2*time.Hour {
			fmt.Fprintln(w, `{"id":"1","dataset":"pay","time":"2027-01-05T08:00:00Z","message":"neighbour","fields":{}}`)
		}
		if r.URL.Path != "/api/v1/fields" {
			fmt.Fprintln(w, `{"id":"2","dataset":"pay","time":"2027-01-05T10:00:00Z","message":"match","fields":{}}`)
		}
		fmt.Fprintln(w, `{"summary":{"status":"complete","answered":[0],"from":"2027-01-05T00:00:00Z","to":"2027-01-06T00:00:00Z"}}`)
	}))
	t.Cleanup(gateway.Close)
	return gateway.URL
}

func TestContextLooksAsFarAsTheRangeIsLong(t *testing.T) {
	t.Parallel()
	if got := clustertest.Run(t, nil, "search", "--url", quietGateway(t), "-C", "1"); !strings.Contains(got.Stdout, "neighbour") {
		t.Errorf("%+v", got)
	}
}

func TestNoFlagTakesADatasetForAMissingField(t *testing.T) {
	t.Parallel()
	url := quietGateway(t)
	for command, want := range map[string]string{"search --fields dataset": "pay", "search -C 1 --same dataset": "--dataset", "fields --field dataset": "--by dataset"} {
		if got := clustertest.Run(t, nil, append(strings.Fields(command), "--url", url)...); !strings.Contains(got.Stdout+got.Stderr, want) {
			t.Errorf("%s: %+v", command, got)
		}
	}
}
