package search_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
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

func TestALevelIsFoundAsItWasSent(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	at := time.Now().Add(-time.Minute)
	c.Save(clustertest.Record{"time": at, "message": "slow", "level": "WARNING"}, clustertest.Record{"time": at, "message": "late", "severity": "Warning"},
		clustertest.Record{"time": at, "message": "down", "level": "CRITICAL"}, clustertest.Record{"time": at, "message": "gone", "level": "fatal"},
		clustertest.Record{"time": at, "message": "full", "severity": "CRITICAL"})
	for typed, want := range map[string]string{"level:warning": "2\n", "level:WARNING slow": "1\n", "level:warn slow": "1\n", "NOT level=warning": "3\n", "level:critical": "2\n"} {
		if got := c.Run("count", "--timeout", "1m", typed); got.Stdout != want || got.Stderr != "" {
			t.Errorf("%s: %+v", typed, got)
		}
	}
	if got := c.Run("count", "--timeout", "1m", "level:=warning"); got.Stdout != "0\n" || !strings.Contains(got.Stderr, "level:=warn") {
		t.Errorf("%+v", got)
	}
	if got := c.Run("search", "--timeout", "1m", "-o", "csv", "level:warning | stats count() by message"); !strings.Contains(got.Stdout, "slow") || strings.Contains(got.Stdout, "down") {
		t.Errorf("%+v", got)
	}
	if got := c.Run("admin", "delete", "--from", "1h", "--to", "now", "level:critical"); !strings.Contains(got.Stdout, "2 lines match") {
		t.Errorf("%+v", got)
	}
}

func TestATailFindsALevelAsItWasSent(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	request, shown := client.TailRequest{Query: "level:warning"}, 0
	followUntil := func(enough func(client.Round) bool) {
		clustertest.Eventually(t, "the tail", func() error {
			done := errors.New("done")
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			err := c.Client().Tail(ctx, request, func(r client.Round) error {
				shown += len(r.Lines)
				if request.Cursor = cmp.Or(r.Cursor, request.Cursor); enough(r) {
					return done
				}
				return nil
			})
			if errors.Is(err, done) {
				return nil
			}
			return err
		})
	}
	followUntil(func(r client.Round) bool { return r.Interrupted == nil && len(r.Missing) == 0 })
	c.Save(clustertest.Record{"time": time.Now(), "message": "slow", "level": "WARNING"})
	followUntil(func(client.Round) bool { return shown == 1 })
}

func TestAPlainLookingHabitGetsAHintOnlyIfItsReadingFindsWhatWasMissed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	at := time.Now().Add(-time.Minute)
	c.Save(clustertest.Record{"time": at, "message": "slow timeout", "level": "warn", "service": "cart", "path": "/api/x"},
		clustertest.Record{"time": at, "message": "file contains errors", "file": "errors.txt"})
	for typed, meant := range map[string]string{
		`service in (cart)`: `service:(cart)`, `service in [cart payments]`: `service:(cart OR payments)`, `path contains api`: `path=*"api"*`,
		`level:"error,warning"`: `level:(error OR warning)`, `"slow","served"`: `("slow" OR "served")`, `level:(error)|(warn)`: `level:(error OR warn)`,
		`grep timeout`: `timeout`,
	} {
		if got := c.Run("count", "--timeout", "10m", "-o", "json", typed); !strings.Contains(got.Stdout, `"query":`+strconv.Quote(meant)) {
			t.Errorf("%s: %+v", typed, got)
		}
	}
	if got := c.Run("search", "--timeout", "10m", "service in (cart) | stats count()"); !strings.Contains(got.Stderr, "service:(cart) | stats count()") {
		t.Errorf("with statistics: %+v", got)
	}
	for _, typed := range []string{"file contains errors", "error in (main)", "service is down", "disk is not full", "grep failed"} {
		if got := c.Run("count", "--timeout", "1m", typed); got.Stderr != "" {
			t.Errorf("%s: %+v", typed, got)
		}
	}
}
