//go:build external

package senders

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestWithTLSAndTokens(t *testing.T) {
	t.Parallel()
	dir, base := filepath.Join(t.TempDir(), "credentials"), clustertest.Ports(t, 19)
	address := func(offset int) string { return clustertest.Address(base + offset) }
	run := func(args ...string) string {
		result := clustertest.Run(t, nil, args...)
		if result.Code != 0 {
			t.Fatalf("%q: %+v", args, result)
		}
		return strings.TrimSpace(result.Stdout)
	}
	run("credentials", "create", dir, "--hosts", "127.0.0.1,localhost")
	to := target{
		URL: "https://" + address(0), GRPC: address(1), Syslog: address(2), RELP: address(3),
		Token: run("token", "create", dir, "senders", "--scope", "ingest"), CA: filepath.Join(dir, "ca.pem"),
		Certificate: filepath.Join(dir, "web-17.pem"),
	}
	authority, err := creds.OpenAuthority(dir)
	must(t, err)
	_, err = authority.NewSenderCertificate("web-17", to.Certificate)
	must(t, err)

	control := address(4) + "," + address(7) + "," + address(10)
	start := func(role, name string, offset int, args ...string) {
		m := clustertest.NewMember(t, name, role, "--name", name, "--listen", address(offset), "--control", control, "--credentials", filepath.Join(dir, "member"))
		m.Argv = append(append(m.Argv, "--dir", m.Dir), args...)
		m.Start()
	}
	for i := range 3 {
		start("control", fmt.Sprint("c", i), 4+3*i, "--nodes", "3")
		start("node", fmt.Sprint("n", i), 13+2*i, "--machine", fmt.Sprint("m", i))
	}
	start("gateway", "g0", 0, "--otlp-grpc-listen", to.GRPC, "--syslog-listen", to.Syslog, "--relp-listen", to.RELP)
	run("status", "--wait", clustertest.Patience.String(), "--url", to.URL, "--ca", to.CA, "--token-file", filepath.Join(dir, "admin.token"))

	to.reader, err = client.New(client.Config{URLs: []string{to.URL}, CAFile: to.CA, Token: run("token", "create", dir, "reader", "--scope", "search")})
	must(t, err)
	deliverOnce(t, to, func() {})

	// A sender with a wrong token shows in the metrics, and Logstash's probe needs only an ingest token.
	roots := x509.NewCertPool()
	pem, err := os.ReadFile(to.CA)
	must(t, err)
	roots.AppendCertsFromPEM(pem)
	https := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	admin, err := os.ReadFile(filepath.Join(dir, "admin.token"))
	must(t, err)
	for _, c := range []struct {
		method, path, authorization string
		status                      int
		text                        string
	}{
		{http.MethodHead, "/logstash", "ApiKey " + to.Token, 200, ""},
		{http.MethodPost, "/_bulk", "Bearer ${TOKEN}", 401, ""},
		{http.MethodGet, "/metrics", "Bearer " + strings.TrimSpace(string(admin)), 200, `{outcome="denied",protocol="bulk"} 1`},
	} {
		r, err := http.NewRequestWithContext(t.Context(), c.method, to.URL+c.path, nil)
		must(t, err)
		r.Header.Set("Authorization", c.authorization)
		reply, err := https.Do(r)
		must(t, err)
		text, _ := io.ReadAll(reply.Body)
		if reply.Body.Close(); reply.StatusCode != c.status || !strings.Contains(string(text), c.text) {
			t.Errorf("%s %s: %d %.200s", c.method, c.path, reply.StatusCode, text)
		}
	}
}

func hasMetric(t *testing.T, url, series string) error {
	reply, err := http.Get(url + "/metrics")
	must(t, err)
	defer reply.Body.Close()
	if text, _ := io.ReadAll(reply.Body); !strings.Contains(string(text), series) {
		return errors.New("there is no " + series)
	}
	return nil
}
