package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAScriptLearnsThatASortLeftLinesOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.Ingest(client.IngestRequest{Body: []byte(strings.Repeat(`{"message":"a","took":1,"errors":[{"code":7}]}`+"\n", 501))})
	expectRun(t, c.Run("search", "--timeout", "1m", "--fields", "took", "* | sort by took"), exitPartial, strings.Repeat("1\n", 500), "stops at 500 lines")
	expectRun(t, c.Run("search", "--timeout", "1m", "--fields", "errors.code", "* | sort by took | limit 2"), 0, "7\n7\n", "")
}

func TestAScriptLearnsThatATableLeftRowsOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	var body []byte
	for i := range 10_001 {
		body = fmt.Appendf(body, `{"message":"a","order":%d}`+"\n", i)
	}
	c.Ingest(client.IngestRequest{Body: body})
	for _, run := range []struct {
		args []string
		code int
	}{
		{[]string{"search", "* | stats count() by order"}, exitPartial},
		{[]string{"search", "-o", "json", "* | stats max(order) by order"}, exitPartial},
		{[]string{"count", "--by", "order", "*"}, exitPartial},
		{[]string{"search", "* | stats count() by order | top 5"}, 0},
		{[]string{"search", "order>0 | stats count() by order"}, 0},
	} {
		if got := c.Run(append(run.args, "--timeout", "1m")...); got.Code != run.code {
			t.Errorf("%q exits %d: %s", run.args, got.Code, got.Stderr)
		}
	}
}

func TestStagesOnARunningCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	for _, l := range [][3]string{{"pay", "1", "0.1"}, {"pay", "2", "0.2"}, {"pay", "2", "-"}, {"=web\x1b", "3", "9"}} {
		c.Save(clustertest.Record{"time": time.Now(), "service": l[0], "message": "failed for order 88-" + l[1], "took": l[2]})
	}
	const orders = `failed | extract /order (?P<order>\S+)/`
	for _, run := range []struct {
		args []string
		want string
	}{
		{[]string{"search", orders + " | stats distinct(order) as orders, sum(took) by service | top 1"}, "service\torders\tsum(took)\npay\t2\t0.3\n"},
		{[]string{"search", "-o", "csv", "took>1 | stats max(took), avg(none) by service"}, `"service","max(took)","avg(none)"` + "\n" + `"'=web\x1b","9",""` + "\n"},
		{[]string{"search", "--fields", "order,took", orders + " | where order:=88-1"}, "88-1\t0.1\n"},
		{[]string{"search", "* | size | stats sum(line_bytes) as bytes by service | top 1"}, "service\tbytes\npay\t112\n"},
		{[]string{"search", "--fields", "line_bytes,took", "* | size | where line_bytes<37"}, "36\t-\n"},
		{[]string{"search", "* | sort by took desc | math took * 2 as twice | limit 2 | fields took, twice"}, "9\t18\n0.2\t0.4\n"},
		{[]string{"search", "service:in(took:0.1 | fields service) | stats values(took) as all, last(service) as s"}, "all\ts\n-, 0.1, 0.2\tpay\n"},
		{[]string{"search", "--compare", "1d", "--zone", "UTC", "* | stats count() if (took>1) as n | math n / 4 as part | fields part"}, "part\tpart before\n0.25\t0\n"},
		{[]string{"count", "--by", "order", orders + " | where -order:=88-1"}, "88-2\t2\n88-3\t1\n"},
	} {
		if got := c.Run(append(run.args, "--timeout", "1m")...); got.Stdout != run.want || got.Code != 0 {
			t.Errorf("%q: got %+v, want %q", run.args, got, run.want)
		}
	}
	if got := c.Run("search", "-n", "5", "* | stats count()"); got.Code != 1 || !strings.Contains(got.Stderr, "top 10") {
		t.Errorf("%+v", got)
	}
	expectRun(t, c.Run("search", "--step", "1m", "* | stats count() by service | top 2 per step"), 1, "", "bad query at column 38")
	expectRun(t, c.Run("search", "--step", "1m", "failed"), 1, "", "needs a query with stats")

	for _, args := range [][]string{{"tail", "* | limit 5"}, {"tail", "a:in(* | fields a)"}, {"admin", "delete", "--from", "1h", "--to", "now", "--yes", "failed | fields took"}} {
		if got := c.Run(args...); got.Code != 1 || !strings.Contains(got.Stderr, "bad query at column") {
			t.Errorf("%q: %+v", args, got)
		}
	}

	// A tail starts at the end of the log, so lines are saved until it has shown some.
	tail := clustertest.NewMember(t, "tail", "tail", "--url", c.URL(), "--fields", "n", "late | logfmt | where n:kept")
	tail.Start()
	clustertest.Eventually(t, "the tail to show lines", func() error {
		c.Save(clustertest.Record{"time": time.Now(), "message": "late n=dropped"}, clustertest.Record{"time": time.Now(), "message": "late n=kept"})
		if strings.Count(tail.Output(), "kept\n") < 2 {
			return errors.New(tail.Output())
		}
		return nil
	})
	if strings.Contains(tail.Output(), "dropped") {
		t.Errorf("the tail gave %s", tail.Output())
	}

	stats, err := c.Client().Stats(t.Context(), client.StatsRequest{Query: "failed | stats p100(took)", Timeout: time.Minute})
	if err != nil || *stats.Rows[0].Values["p100(took)"] != 9 {
		t.Errorf("%+v, %v", stats, err)
	}
}
