//go:build external

package alerts

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// errorSender returns a function that stores so many errors of a service exactly once, through any gateway that is up.
func errorSender(t *testing.T, c *clustertest.Secured, grant string) func(service string, count int) {
	sender, err := client.New(client.Config{URLs: c.URLs, CAFile: filepath.Join(c.Dir, creds.PublicCAFile), Token: c.MustRun("token", "create", c.Dir, "sender", grant)})
	must(t, err)
	t.Cleanup(sender.Close)
	return func(service string, count int) { sendErrors(t, sender, service, count) }
}

func sendErrors(t *testing.T, sender *client.Client, service string, count int) {
	line, err := json.Marshal(clustertest.Record{"time": time.Now(), "level": "error", "service": service, "message": "declined"})
	must(t, err)
	request := client.IngestRequest{Body: bytes.Repeat(append(line, '\n'), count), Key: rand.Text()}
	clustertest.Eventually(t, "lines to be saved", func() error {
		_, err := sender.Ingest(t.Context(), request)
		return err
	})
}

type heardAlert struct {
	Status, GeneratorURL string
	Labels, Annotations  map[string]string
}

// listener is a webhook that keeps what it hears, by service.
type listener struct {
	url   string
	mu    sync.Mutex
	heard map[string][]heardAlert
	// keys are those of the last message, and of its first alert.
	keys string
}

func listen(t *testing.T) *listener {
	l := &listener{heard: map[string][]heardAlert{}}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct{ Alerts []heardAlert }
		var untyped map[string]any
		if body, _ := io.ReadAll(r.Body); json.Unmarshal(body, &message) != nil || json.Unmarshal(body, &untyped) != nil {
			return // Its sender was killed.
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.keys = fmt.Sprint(slices.Sorted(maps.Keys(untyped)), slices.Sorted(maps.Keys(untyped["alerts"].([]any)[0].(map[string]any))))
		for _, a := range message.Alerts {
			l.heard[a.Labels["service"]] = append(l.heard[a.Labels["service"]], a)
		}
	}))
	t.Cleanup(server.Close)
	l.url = server.URL
	return l
}

// await returns a service's last notice, once its history, without repeats, is as given.
func (l *listener) await(t *testing.T, service string, want ...string) (last heardAlert, keys string) {
	t.Helper()
	clustertest.Eventually(t, fmt.Sprint(service, want), func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		var history []string
		for _, last = range l.heard[service] {
			history = append(history, last.Status)
		}
		keys = l.keys
		if !slices.Equal(slices.Compact(history), want) {
			return fmt.Errorf("the history is %v", history)
		}
		return nil
	})
	return last, keys
}

func TestAlertsReachAlertmanagerWhileTheirGatewayIsKilled(t *testing.T) {
	c := clustertest.StartSecured(t)
	paged, direct := listen(t), listen(t)
	alertmanager := clustertest.Address(clustertest.Ports(t, 1))
	clustertest.StartProgram(t, "prometheus-alertmanager", map[string]string{"config.yml": fmt.Sprintf(`
route: {receiver: pager, group_by: ["..."], group_wait: 0s, group_interval: 1s}
receivers: [{name: pager, webhook_configs: [{url: %q}]}]
`, paged.url)}, "--config.file=DIR/config.yml", "--storage.path=DIR/data", "--cluster.listen-address=", "--web.listen-address="+alertmanager)
	// Three errors fire and a fourth resolves, so nothing depends on how long the test takes.
	c.Apply(fmt.Sprintf(`
alerts: [{name: Three, query: "level:error | stats count() as n by service | where n:=3", over: 1h, every: 1s, for: 5s}]
notify: {alertmanager: "http://%s", webhook: %q}
`, alertmanager, direct.url))
	saveErrors := errorSender(t, c, "--scope=ingest")
	both := func(service string, want ...string) {
		t.Helper()
		began := time.Now()
		paged.await(t, service, want...)
		direct.await(t, service, want...)
		t.Logf("%q was %v after %v", service, want, time.Since(began))
	}

	const odd = "pay\"} 1\nments\\ é"
	saveErrors(odd, 3)
	saveErrors("lasts", 3)
	saveErrors("quiet", 1)
	both("lasts", "firing")
	first, theirs := paged.await(t, odd, "firing")
	if _, ours := direct.await(t, odd, "firing"); ours != theirs {
		t.Errorf("the webhook has the keys %s, and Alertmanager's %s", ours, theirs)
	}
	link, err := url.Parse(first.Annotations["lines"])
	must(t, err)
	lines := c.MustRun("search", "--from", link.Query().Get("from"), "--to", link.Query().Get("to"), link.Query().Get("q"))
	if first.Annotations["n"] != "3" || strings.Count(lines, "declined") != 3 {
		t.Errorf("the alert is %+v, and its link gives\n%s", first, lines)
	}

	runner := slices.Index(c.URLs, "https://localhost:"+link.Port())
	saveErrors("pending", 3)
	time.Sleep(3 * time.Second) // It is then most likely pending.
	c.Gateways[runner].Kill()
	saveErrors(odd, 1)
	both("pending", "firing")
	both(odd, "firing", "resolved")

	c.Control.Kill()
	saveErrors("alone", 3)
	saveErrors("pending", 1)
	both("alone", "firing")
	both("pending", "firing", "resolved")

	c.Control.Start()
	c.Gateways[runner].Start()
	clustertest.KillAll(c.Nodes)
	clustertest.Eventually(t, "the rule's own alert", func() error {
		var active []heardAlert
		if err := getJSON("http://"+alertmanager+"/api/v2/alerts?filter=rule%3DThree", &active); len(active) != 1 {
			return fmt.Errorf("%v: %w", active, err)
		}
		return nil
	})
	for _, node := range c.Nodes {
		node.Start()
	}
	saveErrors("alone", 1)
	both("alone", "firing", "resolved")
	both("lasts", "firing")
	both(odd, "firing", "resolved")
	both("quiet")
}
