//go:build external

package web_test

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// apply must succeed at once, unless excused says that the store itself has held up a request since the last try.
func apply(t *testing.T, c *clustertest.Cluster, settings string, excused *atomic.Bool) {
	t.Helper()
	args := []string{"admin", "apply", filepath.Join(t.TempDir(), "settings.yaml"), "--yes"}
	if err := os.WriteFile(args[2], []byte(settings), 0o600); err != nil {
		t.Fatal(err)
	}
	clustertest.Eventually(t, "the store to answer", func() error {
		r := c.Run(args...)
		if strings.Contains(r.Stderr, "cannot use the archive") && excused.Swap(false) {
			return errors.New(r.Stderr)
		}
		r.MustSucceed(t, args)
		return nil
	})
}

func TestARuleFromThePageReachesAlertmanager(t *testing.T) {
	t.Parallel()
	c, manager := clustertest.Start(t, clustertest.Options{Shards: 1}), clustertest.Address(clustertest.Ports(t, 1))
	clustertest.StartAlertmanager(t, manager)
	apply(t, c, fmt.Sprintf(`notify: {alertmanager: "http://%s"}`, manager), new(atomic.Bool))
	holds := func(want ...string) {
		t.Helper()
		clustertest.Eventually(t, fmt.Sprint("Alertmanager to have ", want), func() error {
			reply, err := http.Get("http://" + manager + "/api/v2/alerts?filter=alertname%3DDeclines")
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			var active []struct{ Labels, Annotations map[string]string }
			var got []string
			err = json.NewDecoder(reply.Body).Decode(&active)
			for _, a := range active {
				got = append(got, a.Labels["service"]+" "+a.Labels["severity"]+" "+a.Annotations["runbook"])
			}
			if !slices.Equal(got, want) {
				return fmt.Errorf("it has %q", got)
			}
			return err
		})
	}

	c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "level": "error", "service": "pay", "message": "declined"})
	b := openBrowser(t, c.URL()+patient+"&from=1h&q="+url.QueryEscape("level:error | stats count() as n by service | where n:>0"))
	b.click(".stats-status button", "Alert")
	b.typeOver("dialog input[name=name]", "Declines")
	b.typeOver("dialog input[name=every]", "1s")
	b.typeOver("dialog textarea[name=labels]", "severity: page")
	b.typeOver("dialog textarea[name=annotations]", "runbook: https://wiki.example.com/pay")
	b.click("dialog button", "Save rule")
	holds("pay page https://wiki.example.com/pay")
	b.click(".alerts button", "Remove")
	b.click("dialog button", "Remove")
	holds()
}

// nginx buffers replies by default, which would hold a tail's few lines back for good.
func TestLiveWorksThroughNginxWithTLS(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 2})
	lender := httptest.NewTLSServer(nil) // It has a certificate for loopback.
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	pair := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))

	b := openBrowser(t, "about:blank")
	_, err = chromedp.Call(b.ctx, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true})
	b.must(err)
	for protocol, option := range map[string]string{"http/1.1": "", "h2": "http2"} {
		address, word := clustertest.Address(clustertest.Ports(t, 1)), "via"+option
		clustertest.StartNginx(t, address, fmt.Sprintf("listen %s ssl %s; ssl_certificate pair.pem; ssl_certificate_key pair.pem; location / { proxy_pass %s; }", address, option, c.URL()),
			map[string]string{"pair.pem": string(pair)})
		b.do(chromedp.Navigate("https://" + address + patient + "&q=" + word))
		b.expect(".toolbar .verdict", "Complete")
		if got := evaluate[string](b, `performance.getEntriesByType('navigation')[0].nextHopProtocol`); got != protocol {
			t.Errorf("the page came by %s, not by %s", got, protocol)
		}
		b.click("button", "Live")
		b.expect(".toolbar .verdict.live", "following every shard")
		for lines := 1; lines <= 3; lines++ {
			c.Save(clustertest.Record{"time": time.Now(), "message": fmt.Sprint(word, " ", lines)})
			b.until("one more line", fmt.Sprint(listedLines, " === ", lines))
		}
	}
}

func TestAColdSearchOnASlowStoreIsPartialUntilItHasTheTime(t *testing.T) {
	t.Parallel()
	clustertest.AwaitTurn(t)
	store := httputil.NewSingleHostReverseProxy(clustertest.StartSeaweedFS(t).EndpointURL())
	var stalled sync.RWMutex
	var heldUp atomic.Bool // SeaweedFS holds some writes up for about 15 s after it starts.
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stalled.RLock()
		delay := time.After(100 * time.Millisecond)
		stalled.RUnlock()
		<-delay
		defer time.AfterFunc(time.Second, func() { heldUp.Store(true) }).Stop()
		store.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	c := clustertest.Start(t, clustertest.Options{Shards: 1, InMemory: true,
		Env: []string{"AWS_ENDPOINT_URL=" + front.URL, "AWS_ACCESS_KEY_ID=" + clustertest.StoreKeyID, "AWS_SECRET_ACCESS_KEY=" + clustertest.StoreSecret}})
	apply(t, c, `{archive: {url: "s3://logs/prod"}, datasets: {default: {retention: off, hot: 1s}}}`, &heldUp)
	saveMany(c, 40, time.Now().Add(-time.Minute), "frozen")
	c.Run("admin", "flush").MustSucceed(t, nil)
	c.WaitFor("the lines to leave the nodes", func(s *api.Cluster) bool { return s.Archive.Cold && s.Datasets[0].ColdLines == 40 })
	saveMany(c, 2, time.Now().Add(-time.Second), "fresh")
	c.Stop() // That empties the caches.
	c.Reopen()
	c.WaitFor("the nodes to read the store", func(s *api.Cluster) bool { return s.Archive != nil && !s.Archive.ColdLinesUnknown })

	stalled.Lock()
	resume := sync.OnceFunc(stalled.Unlock)
	defer resume()
	b := openBrowser(t, c.URL()+"/?from=1h&timeout=8")
	b.expect(".toolbar .verdict", "Partial")
	b.expect(".banner", "archive")
	b.expect(".rows", "fresh 1")
	resume()
	b.click(".banner button", "Retry, waiting")
	b.expect(".toolbar .verdict", "Complete")
	b.until("every line", listedLines+" === 42")
}
