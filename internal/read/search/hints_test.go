package search_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestHintsReachEverySummaryAndTheTerminal(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	at := time.Now().Add(-time.Minute)
	c.Save(clustertest.Record{"time": at, "message": "connection reset"},
		clustertest.Record{"time": at, "message": "one\ntimeout", "tags": []string{"a", "b"}})
	const typed, meant = "reset or timeout", "reset OR timeout"
	for _, endpoint := range []string{"search", "count", "fields", "tail"} {
		response, err := http.PostForm(c.URL()+"/api/v1/"+endpoint, url.Values{"q": {typed}, "timeout": {"2s"}})
		if err != nil {
			t.Fatal(err)
		}
		var last struct{ Summary api.Summary }
		for decoder := json.NewDecoder(response.Body); err == nil; {
			err = decoder.Decode(&last)
		}
		response.Body.Close()
		if hints := last.Summary.Hints; !errors.Is(err, io.EOF) || len(hints) != 1 || hints[0].Query != meant {
			t.Errorf("%s has the hints %q, and ends with %v", endpoint, hints, err)
		}
	}
	for command, timeout := range map[string]string{"search": "1m", "count": "1m", "tail": "8s"} {
		if got := c.Run(command, "--timeout", timeout, typed); strings.Count(got.Stderr, meant) != 1 || strings.Contains(got.Stdout, meant) {
			t.Errorf("%s: %+v", command, got)
		}
	}
	for q, want := range map[string]string{meant: "2\n", `message:=$"one\ntimeout" tags=B`: "1\n"} {
		if got := c.Run("count", "--timeout", "1m", q); got.Stdout != want || got.Stderr != "" {
			t.Errorf("%s: %+v", q, got)
		}
	}
}

func TestALevelAsItWasSentGetsAHintThatFindsTheLine(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "message": "slow", "level": "WARNING"})
	for typed, meant := range map[string]string{"level:WARNING slow": "level:warn slow", "NOT level=warning": "NOT level=warn"} {
		if got := c.Run("count", "--timeout", "1m", "-o", "json", typed); !strings.Contains(got.Stdout, `"query":"`+meant+`"`) {
			t.Errorf("%s: %+v", typed, got)
		}
	}
	if got := c.Run("count", "--timeout", "1m", "level:warn slow"); got.Stdout != "1\n" || got.Stderr != "" {
		t.Errorf("%+v", got)
	}
}
