//go:build external

package alerts

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestLabelledAlertsReachEachAlertmanagerThatIsUp(t *testing.T) {
	c, direct, port := clustertest.StartSecured(t), listen(t), clustertest.Ports(t, 2)
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(hung.Close)
	first, second := clustertest.Address(port), clustertest.Address(port+1)
	apply := func(team, wait string) {
		c.Apply(fmt.Sprintf(`
alerts: [{name: Three, query: "level:error | stats count() as n by service | where n:=3", over: 1h, every: 1s, for: %s,
  labels: {team: %s}, annotations: {summary: Declines, n: hidden}}]
notify: {alertmanager: [%q, "http://%s", "http://%s"], webhook: %q}
`, wait, team, hung.URL, first, second, direct.url))
	}
	holds := func(address string, want ...string) {
		t.Helper()
		clustertest.Eventually(t, fmt.Sprint(address, want), func() error {
			var active []struct{ Labels, Annotations map[string]string }
			var got []string
			err := getJSON("http://"+address+"/api/v2/alerts?filter=alertname%3DThree", &active)
			for _, a := range active {
				got = append(got, a.Labels["team"]+" "+a.Annotations["summary"]+" "+a.Annotations["n"])
			}
			if !slices.Equal(got, want) {
				return fmt.Errorf("it has %q: %w", got, err)
			}
			return err
		})
	}
	saveErrors := errorSender(t, c, "--scope=ingest")

	clustertest.StartAlertmanager(t, second)
	apply("web", "0s")
	saveErrors("pay", 3)
	holds(second, "web Declines 3")
	if a, _ := direct.await(t, "pay", "firing"); a.Labels["team"] != "web" || a.Annotations["summary"] != "Declines" {
		t.Errorf("the webhook heard %+v", a)
	}
	clustertest.StartAlertmanager(t, first)
	holds(first, "web Declines 3")

	apply("payments", "1h") // An alert that is firing does not wait again.
	holds(first, "payments Declines 3")
	holds(second, "payments Declines 3")
	saveErrors("pay", 1)
	holds(first)
	holds(second)
}
