package member_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func matchesIn(t *testing.T, path, pattern string) [][]string {
	text, err := os.ReadFile(path)
	matches := regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1)
	if len(matches) == 0 {
		t.Fatalf("nothing in %s matches %s: %v", path, pattern, err)
	}
	return matches
}

func TestDocumentedMetricsAreExported(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.Save(clustertest.Record{"time": "2027-01-05T10:00:00Z", "message": "hello"})
	clustertest.Eventually(t, "the first node to answer a search", func() error {
		c.Run("search", "hello")
		if c.Nodes[0].Metrics()["shardlight_shard_request_queue_seconds_count"] == 0 {
			return errors.New("others have answered them all")
		}
		return nil
	})
	on := map[string]map[string]float64{
		"gateway": c.Gateways[0].Metrics(), "node": c.Nodes[0].Metrics(), "the controller": c.Member(c.Status().Controller).Metrics(),
	}
	has := func(role, name string) bool {
		_, plain := on[role][name]
		_, distribution := on[role][name+"_count"]
		return plain || distribution
	}
	for _, row := range matchesIn(t, "../../../docs/monitoring.md", `(?m)^\| .*\? \| (.*) \| (.*) \|$`) {
		for _, name := range regexp.MustCompile("`(\\w+)`").FindAllStringSubmatch(row[1], -1) {
			if !has(row[2], "shardlight_"+name[1]) {
				t.Errorf("%s has no %s", row[2], name[1])
			}
		}
	}
	for _, name := range matchesIn(t, "../../../packaging/alerts.yml", `shardlight_\w+`) {
		needsTLS := strings.Contains(name[0], "certificate")        // see TestCertificatesRenewWithoutARestart
		ofProbes := strings.HasPrefix(name[0], "shardlight_query_") // see TestASlipCannotSilenceAProbe
		if !needsTLS && !ofProbes && !has("gateway", name[0]) && !has("node", name[0]) && !has("the controller", name[0]) {
			t.Errorf("an alert uses %s, which no member has", name[0])
		}
	}
}

func TestHealthAndReadiness(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	expect := func(m *clustertest.Member, path string, status int) {
		t.Helper()
		clustertest.Eventually(t, fmt.Sprint(m.Name, path, " to give ", status), func() error {
			reply, err := http.Get(m.StatusURL() + path)
			if err != nil {
				return err
			}
			reply.Body.Close()
			if reply.StatusCode != status {
				return errors.New(reply.Status)
			}
			return nil
		})
	}
	for _, m := range c.Members() {
		expect(m, "/healthz", http.StatusOK)
		expect(m, "/ready", http.StatusOK)
		expect(m, "/debug/pprof/heap", http.StatusNotFound)
	}
	clustertest.KillAll(c.Members())
	for _, m := range []*clustertest.Member{c.Controls[0], c.Nodes[0], c.Gateways[0]} {
		m.Wipe()
		m.Start()
		expect(m, "/healthz", http.StatusOK)
		expect(m, "/ready", http.StatusServiceUnavailable)
		m.Stop()
		for line := range strings.Lines(m.Output()) {
			if !json.Valid([]byte(line)) {
				t.Errorf("%s logged a line that is not JSON: %s", m.Name, line)
			}
		}
	}
}

func TestSlowSearchesAreLogged(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	resume := c.PauseShard(0)
	c.Run("search", "--timeout", "1500ms", "needle-7")
	resume()
	clustertest.Eventually(t, "the gateway to log the search", func() error {
		for line := range strings.Lines(c.Gateways[0].Output()) {
			var entry struct{ Msg, Q, Caller, Status string }
			if json.Unmarshal([]byte(line), &entry) == nil && entry.Q == "needle-7" &&
				strings.HasPrefix(entry.Msg, "slow") && entry.Caller == "127.0.0.1" && entry.Status == "partial" {
				return nil
			}
		}
		return errors.New("it has not")
	})
}
