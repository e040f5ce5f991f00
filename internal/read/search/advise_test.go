package search_test

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestHintsFromStoredLines(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	at := time.Now().Add(-time.Minute)
	c.Save(
		clustertest.Record{"@timestamp": at, "time": 2.5, "msg": "slow query host:7 uid:7 java -jar", "service": "payments", "level": "error"},
		clustertest.Record{"time": at, "message": "served", "took": "750ms", "upstream": "502, 200", "status": "-", "user name": "sam"},
		clustertest.Record{"time": at, "message": "served", "upstream": 503, "status": 200, "errors": []any{map[string]any{"code": "E1"}}},
		clustertest.Record{"time": at.Add(-time.Hour), "message": "old", "former": "x"},
	)
	// f wants one hint that says something and has a query, or none if it is to say nothing.
	f := func(q, says, meant string) {
		t.Helper()
		_, summary, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: q, Timeout: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		count, err := c.Client().Count(t.Context(), client.CountRequest{Query: q, Timeout: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		hints := summary.Hints
		isRight := says == "" && len(hints) == 0 || says != "" && len(hints) == 1 && strings.Contains(hints[0].Message, says) && hints[0].Query == meant
		if !isRight || summary.Status != api.Complete || !slices.Equal(hints, count.Summary.Hints) {
			t.Errorf("%s is %s with the hints %q, and %q on a count", q, summary.Status, hints, count.Summary.Hints)
		}
	}
	f(`servce:payments`, `field "servce"`, `service:payments`)
	f(`servce=payments`, `field "servce"`, `service=payments`)
	f(`NOT Service:payments`, `field "Service"`, `NOT service:payments`)
	f(`served OR lvel:error`, `field "lvel"`, `served OR level:error`)
	f(`elvel:error`, `field "elvel"`, `level:error`)
	f(`former:x`, `field "former"`, ``)
	f(`msg:slow`, `stored as message`, `message:slow`)
	f(`time:>1`, `stored as time_original`, `time_original:>1`)
	f(`user name:sam`, `needs quotes`, `"user name":sam`)
	f(`query host:7`, `as text`, `"query host:7"`)
	f(`level:error host:7`, `as text`, `level:error "host:7"`)
	f(`"C:\\a",`, `as it was typed`, `"\"C:\\\\a\","`)
	f(`took:>500`, `"750ms"`, `took:>500ms`)
	f(`took > 500`, `"750ms"`, `took > 500ms`)
	f(`upstream:>=500`, `"502, 200"`, ``)
	f(`level:>3`, `"error"`, ``)
	f(`level:errors`, `usual levels`, `level:error`)
	f(`served level=erorr`, `usual levels`, `served level=error`)
	f(`served | json | where stauts:200`, `field "stauts"`, ``)
	for _, q := range []string{`level:audit`, `level:fatal`, `level:fat*`, `served | json | where status:404`, `unheard | json | where stauts:200`} {
		f(q, "", "")
	}
	for _, q := range []string{`level:error 88-4123`, `-level:error`, `order=88-4123`, `status:>=500`, `took:>1s`, `errors.code:E2`, `served -slow`, `uid:7`, `java -jar`} {
		f(q, "", "")
	}
}

func TestAProbeDoesNotDoubtAFieldThatIsOnlyRare(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	c := clustertest.Start(t, clustertest.Options{})
	at := time.Now().Add(-time.Minute)
	c.Save(
		clustertest.Record{"time": at, "message": "all is well"},
		clustertest.Record{"time": at.Add(-3 * day), "message": "killed", "signal": 9},
		clustertest.Record{"time": at.Add(-9 * day), "message": "before a renaming", "code": 7},
	)
	for q, want := range map[string]string{"signal:9": "0", "signal:>0": "0", "* | stats max(signal)": "0", "singal:9": "1", "code:7": "1"} {
		response, err := http.PostForm(c.Gateways[0].URL+"/api/v1/probe", url.Values{"q": {q}, "timeout": {"1m"}})
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || !strings.Contains(string(body), "\nshardlight_query_hints "+want+"\n") {
			t.Errorf("%s: %s %v", q, body, err)
		}
	}
}
