//go:build external

package alerts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pager is Alertmanager's webhook. It notes the name, job and service of each alert that fires.
type pager struct {
	mu    sync.Mutex
	fired [][3]string
}

func (p *pager) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var notice struct {
		Alerts []struct{ Labels map[string]string }
	}
	_ = json.NewDecoder(r.Body).Decode(&notice) // The test then waits in vain.
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, alert := range notice.Alerts {
		p.fired = append(p.fired, [3]string{alert.Labels["alertname"], alert.Labels["job"], alert.Labels["service"]})
	}
}

func (p *pager) has(name, job, service string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.fired, [3]string{name, job, service}) {
		return fmt.Errorf("only %q fired", p.fired)
	}
	return nil
}

func TestAnErrorStormASlipAndAMissingShardAllPage(t *testing.T) {
	c := startSecured(t)
	const service = "pay\"} 1\nments\\ é"
	c.saveErrors(service, 101)
	c.saveErrors("web", 1)
	p := new(pager)
	hook := httptest.NewServer(p)
	t.Cleanup(hook.Close)

	doc, err := os.ReadFile("../../../docs/probe.md")
	must(t, err)
	ca, err := os.ReadFile(c.caFile)
	must(t, err)
	quick := strings.NewReplacer("gateway:7480", c.gateway, "30s", "2s", "10s", "2s", "8s", "1500ms", "for: 2m", "for: 2s", "for: 10m", "for: 2s")
	blocks := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindAllStringSubmatch(quick.Replace(string(doc)), -1)
	// Two more jobs have a slip in their query, each with the same rules.
	jobs, rules := blocks[0][1], blocks[1][1]
	for name, slip := range map[string]string{"bar": "level:error|stats", "field": "levl:error | stats"} {
		mistype := strings.NewReplacer("scrape_configs:", "", "groups:", "", "job_name: errors", "job_name: "+name, `job="errors"`, `job="`+name+`"`,
			"name: logs", "name: "+name, "level:error | stats", slip)
		jobs, rules = jobs+mistype.Replace(blocks[0][1]), rules+mistype.Replace(blocks[1][1])
	}
	port := clustertest.Ports(t, 2)
	alertmanager, prometheus := clustertest.Address(port), clustertest.Address(port+1)
	clustertest.StartProgram(t, "prometheus-alertmanager", map[string]string{"config.yml": fmt.Sprintf(`
route: {receiver: pager, group_by: ["..."], group_wait: 0s}
receivers: [{name: pager, webhook_configs: [{url: %q}]}]
`, hook.URL)}, "--config.file=DIR/config.yml", "--storage.path=DIR/data", "--cluster.listen-address=", "--web.listen-address="+alertmanager)
	clustertest.StartProgram(t, "prometheus", map[string]string{"ca.pem": string(ca), "search.token": c.token("search"), "rules.yml": rules, "config.yml": jobs + fmt.Sprintf(`
global: {evaluation_interval: 1s}
rule_files: [rules.yml]
alerting: {alertmanagers: [{static_configs: [{targets: [%q]}]}]}
`, alertmanager)}, "--config.file=DIR/config.yml", "--storage.tsdb.path=DIR/data", "--rules.alert.resend-delay=1s", "--web.listen-address="+prometheus)

	clustertest.Eventually(t, "the storm to page", func() error { return p.has("ErrorStorm", "errors", service) })
	clustertest.Eventually(t, "the mistyped stage to page", func() error { return p.has("LogQueryFails", "bar", "") })
	clustertest.Eventually(t, "the mistyped field to warn", func() error { return p.has("LogQueryInDoubt", "field", "") })
	for _, node := range c.nodes {
		node.Pause()
		defer node.Resume()
	}
	clustertest.Eventually(t, "the missing shard to page", func() error { return p.has("LogQueryFails", "errors", "") })
	if p.has("ErrorStorm", "errors", "web") == nil || p.has("LogQueryInDoubt", "errors", "") == nil {
		t.Error("one error paged, or a sound query warned")
	}
}
