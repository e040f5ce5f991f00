//go:build external

package web_test

import (
	"encoding/json"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"text/template"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestThePageGivesAScrapeJobAndRulesThatPrometheusTakes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	const lines = `level:error "say \"{{ .x }}\": #é"`
	b := openBrowser(t, c.URL())
	for _, q := range []string{lines, lines + " | stats count() by service, k8s.pod | top 5"} {
		b := b.newTab(c.URL() + "/?" + url.Values{"q": {q}, "from": {"15m"}}.Encode())
		if q == lines {
			b.click(".toolbar button", "Alert")
		} else {
			b.click(".stats-status button", "Alert")
		}
		b.expect("dialog", "LogQueryFails")
		blocks := evaluate[[]string](b, `[...document.querySelectorAll('dialog pre')].map((each) => each.textContent)`)
		dir := t.TempDir()
		b.must(os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(blocks[0]+"rule_files: [rules.yml]\n"), 0o600))
		b.must(os.WriteFile(filepath.Join(dir, "rules.yml"), []byte(blocks[1]), 0o600))
		out, err := exec.CommandContext(t.Context(), "promtool", "check", "config", filepath.Join(dir, "prometheus.yml")).CombinedOutput()
		if err != nil || !strings.Contains(string(out), "3 rules found") {
			t.Fatalf("%v: %s\n%s", err, out, blocks)
		}

		quoted := func(text, key string) (value string) {
			b.must(json.Unmarshal([]byte(regexp.MustCompile(key + `: \[?(".*")`).FindStringSubmatch(text)[1]), &value))
			return value
		}
		scraped := "http://" + quoted(blocks[0], "targets") + quoted(blocks[0], "metrics_path")
		if scraped != c.URL()+"/api/v1/probe" || quoted(blocks[0], " q") != q || quoted(blocks[0], "from") != "15m" {
			t.Errorf("the scrape job is\n%s", blocks[0])
		}
		// Prometheus' templates are Go's.
		expand := func(key string) string {
			var text strings.Builder
			form := template.Must(template.New(key).Option("missingkey=zero").Parse("{{ $labels := . }}{{ $value := 7 }}" + quoted(blocks[1], key)))
			b.must(form.Execute(&text, map[string]string{"function": "count()", "service": "a&b\n"}))
			return text.String()
		}
		wantLines, wantSummary := lines, "count() is 7 over the last 15m"
		if q != lines {
			wantLines, wantSummary = lines+` service:=$"a&b\n" -k8s.pod:*`, wantSummary+" for service=a&b\n k8s_pod="
		}
		back, err := url.Parse(expand("lines"))
		if err != nil || back.Query().Get("q") != wantLines || back.Query().Get("from") != "15m" || expand("summary") != wantSummary {
			t.Errorf("the alert says %q, and its link back to the lines is %v: %v", expand("summary"), back, err)
		}
	}
}
