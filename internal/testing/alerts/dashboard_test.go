//go:build external

package alerts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func getJSON(address string, reply any) error {
	response, err := http.Get(address)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(reply)
}

// numberFrom returns a number that a query gives, or an error if it gives none.
func numberFrom(prometheus, query string) (value string, labels map[string]string, _ error) {
	var reply struct {
		Error string
		Data  struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	if err := getJSON("http://"+prometheus+"/api/v1/query?query="+url.QueryEscape(query), &reply); err != nil {
		return "", nil, err
	}
	for _, series := range reply.Data.Result {
		if value := series.Value[1].(string); value != "NaN" && !strings.HasSuffix(value, "Inf") {
			return value, series.Metric, nil
		}
	}
	return "", nil, fmt.Errorf("%s gives no number: %+v", query, reply)
}

func TestEveryQueryOfTheDashboardGivesANumber(t *testing.T) {
	var dashboard struct {
		Templating struct{ List []struct{ Query string } }
		Panels     []struct {
			Type, Title string
			Targets     []struct{ Expr, LegendFormat string }
		}
	}
	text, err := os.ReadFile("../../../packaging/dashboard.json")
	must(t, err)
	must(t, json.Unmarshal(text, &dashboard))

	c := clustertest.StartSecured(t)
	var targets []string
	for _, m := range slices.Concat(c.Nodes, c.Gateways, []*clustertest.Member{c.Control}) {
		_, address, _ := strings.Cut(m.StatusURL(), "://")
		targets = append(targets, `"`+address+`"`)
	}
	prometheus := clustertest.Address(clustertest.Ports(t, 1))
	clustertest.StartProgram(t, "prometheus", map[string]string{"config.yml": fmt.Sprintf(`
scrape_configs:
  - job_name: logs
    scrape_interval: 2s
    scheme: https
    authorization: {credentials: %q}
    tls_config: {ca_file: %q, server_name: any.shardlight.internal}
    static_configs: [{targets: [%s]}]
`, c.MustRun("token", "create", c.Dir, "prometheus", "--scope", "metrics"), filepath.Join(c.Dir, creds.PublicCAFile), strings.Join(targets, ", "))},
		"--config.file=DIR/config.yml", "--storage.tsdb.path=DIR/data", "--web.listen-address="+prometheus)

	saveErrors := errorSender(t, c, "--scope=ingest")
	expand := strings.NewReplacer("$job", "logs", "$__rate_interval", "1m").Replace
	// check tries every query, and compares the values of the panels that it is given.
	check := func(want map[string]string) {
		for _, panel := range dashboard.Panels {
			if len(panel.Targets) == 0 && panel.Type != "row" {
				t.Errorf("%s has no query", panel.Title)
			}
			for _, target := range panel.Targets {
				clustertest.Eventually(t, panel.Title, func() error {
					saveErrors("web", 1)
					c.Run("search", "declined")
					value, labels, err := numberFrom(prometheus, expand(target.Expr))
					if err != nil {
						return err
					}
					for _, name := range regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
						if labels[name[1]] == "" {
							return fmt.Errorf("the legend has %s, and the series only %v", name[0], labels)
						}
					}
					if wanted, ok := want[panel.Title]; ok && value != wanted {
						return fmt.Errorf("it shows %s, want %s", value, wanted)
					}
					return nil
				})
			}
			delete(want, panel.Title)
		}
		if len(want) > 0 {
			t.Errorf("there are no panels %v", want)
		}
	}
	check(map[string]string{"Shards unavailable": "0", "Shards degraded": "0", "Members not scraped": "0"})
	variable := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`).FindStringSubmatch(dashboard.Templating.List[1].Query)
	if _, labels, err := numberFrom(prometheus, variable[1]); labels[variable[2]] != "logs" {
		t.Errorf("the choice of job has %v: %v", labels, err)
	}
	c.Nodes[0].Kill()
	check(map[string]string{"Shards unavailable": "0", "Shards degraded": "3", "Members not scraped": "1"})
}
