//go:build external

package senders

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// awaitCount waits until a query finds exactly want lines.
func awaitCount(t *testing.T, c *clustertest.Cluster, query string, want int) {
	t.Helper()
	clustertest.Eventually(t, query, func() error {
		found, summary, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: query, From: "48h"})
		if err != nil || summary.Status != "complete" || len(found) != want {
			return fmt.Errorf("%d lines, want %d: %w", len(found), want, err)
		}
		return nil
	})
}

func TestARestartedCollectorRepeatsNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	s, to := sender{"otelcol", "http", true}, plainTarget(c)
	collector := s.start(t, to)
	s.await(t, to)
	collector.Stop()

	input, err := os.OpenFile(filepath.Join(collector.Dir, "input.log"), os.O_APPEND|os.O_WRONLY, 0)
	must(t, err)
	_, err = input.WriteString(`{"level":"error","msg":"declined","order":"77-9001"}
level=error msg=declined order=77-9001
2027-01-05 10:00:00,123 ERROR [main] shop.Pay - declined order=77-9001
`)
	must(t, err)
	must(t, input.Close())
	collector.Start()
	awaitCount(t, c, "level:error 77-9001", 3)
	if repeats := s.await(t, to); repeats > 0 {
		t.Errorf("%d lines were repeated", repeats)
	}
}

// A backlog fills each batch at once, and the Collector drops one that is refused as too large.
func TestACollectorDeliversABacklogOfLongLines(t *testing.T) {
	const count, size = 12_000, 10_000
	c := clustertest.Start(t, clustertest.Options{})
	s, to := sender{"otelcol", "http", true}, plainTarget(c)
	collector := s.start(t, to)
	s.await(t, to)
	c.Gateways[0].Stop()

	input, err := os.OpenFile(filepath.Join(collector.Dir, "input.log"), os.O_APPEND|os.O_WRONLY, 0)
	must(t, err)
	defer input.Close()
	queued := func() (bytes int64) {
		files, _ := filepath.Glob(filepath.Join(collector.Dir, "storage", "*")) // The pattern is sound.
		for _, file := range files {
			if info, err := os.Stat(file); err == nil {
				bytes += info.Size()
			}
		}
		return bytes
	}
	for range 20 { // Small batches first take up all of its workers.
		_, err = input.WriteString("early\n")
		must(t, err)
		time.Sleep(450 * time.Millisecond)
	}
	for range count {
		_, err = input.WriteString("backlog " + strings.Repeat("x", size) + "\n")
		must(t, err)
	}
	clustertest.Eventually(t, "the Collector to queue most of the lines", func() error {
		if bytes := queued(); bytes < count*size*9/10 {
			return fmt.Errorf("it has %d bytes", bytes)
		}
		return nil
	})
	c.Gateways[0].Start()
	clustertest.Eventually(t, "every line", func() error {
		if r := c.Run("count", "--from", "48h", "--timeout", "1m", "backlog"); strings.TrimSpace(r.Stdout) != fmt.Sprint(count) {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

const pythonSender = `
import logging, logging.handlers, socket, sys, time
host, port = sys.argv[1].rsplit(":", 1)
log = logging.getLogger()
log.addHandler(logging.handlers.SysLogHandler((host, int(port)), socktype=socket.SOCK_STREAM))
log.error("python one")
log.error("python two\n  at pay")
log.error("python three")
time.sleep(600)
`

func TestPythonsSyslogHandler(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	path, err := exec.LookPath("python3")
	must(t, err)
	python := clustertest.NewMember(t, "python")
	python.Argv = []string{path, "-c", pythonSender, c.Gateways[0].Syslog}
	python.Start()
	awaitCount(t, c, "level:error python", 3)
	awaitCount(t, c, "two pay", 1)
}

// nginxConfig has no setting but those that keep nginx in its own directory.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
  access_log off;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  server { listen %s; location / { proxy_pass %s; } }
}`

func TestThroughNginx(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	path, err := exec.LookPath("nginx")
	must(t, err)
	address, nginx := clustertest.Address(clustertest.Ports(t, 1)), clustertest.NewMember(t, "nginx")
	must(t, os.MkdirAll(nginx.Dir, 0o700))
	must(t, os.WriteFile(filepath.Join(nginx.Dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, address, c.URL()), 0o600))
	nginx.Argv = []string{path, "-e", "stderr", "-p", nginx.Dir, "-c", "nginx.conf"}
	nginx.Start()
	front := "http://" + address

	search := func(headers ...string) (int, error) {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, front+"/api/v1/search", strings.NewReader(url.Values{"q": {"x"}}.Encode()))
		must(t, err)
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		for i := 0; i < len(headers); i += 2 {
			r.Header.Set(headers[i], headers[i+1])
		}
		reply, err := http.DefaultClient.Do(r)
		if err != nil {
			return 0, err
		}
		return reply.StatusCode, reply.Body.Close()
	}
	clustertest.Eventually(t, "nginx to listen", func() error {
		_, err := search()
		return err
	})

	t.Run("origins", func(t *testing.T) {
		for want, cases := range map[int][][]string{
			http.StatusOK:        {{"Origin", front}, {"Origin", "http://logs.example", "X-Requested-With", "shardlight"}},
			http.StatusForbidden: {{"Origin", "http://other.example"}, {"Origin", "null"}},
		} {
			for _, headers := range cases {
				if got, err := search(headers...); got != want {
					t.Errorf("%q: got %d (%v), want %d", headers, got, err, want)
				}
			}
		}
	})

	t.Run("sniffing", func(t *testing.T) {
		s, to := sender{"node", "sniffing", false}, plainTarget(c)
		to.URL = front
		s.start(t, to)
		s.await(t, to)
	})

	t.Run("tail", func(t *testing.T) {
		reader, err := client.New(client.Config{URLs: []string{front}})
		must(t, err)
		defer reader.Close()
		ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
		defer cancel()
		sent, seen := false, false
		err = reader.Tail(ctx, client.TailRequest{Query: "tailed"}, func(round client.Round) (err error) {
			if seen = len(round.Lines) > 0; seen {
				cancel()
			} else if !sent {
				sent = true
				_, err = reader.Ingest(ctx, client.IngestRequest{Body: []byte("tailed\n")})
			}
			return err
		})
		if !seen {
			t.Errorf("the line never came: %v", err)
		}
	})

	t.Run("ship", func(t *testing.T) {
		const count = 60_000
		var text []byte
		for i := range count { // too varied to compress to under nginx's limit
			text = fmt.Appendf(text, "shipped %x\n", sha256.Sum256(fmt.Append(nil, i)))
		}
		dir := t.TempDir()
		file := filepath.Join(dir, "app.log")
		must(t, os.WriteFile(file, text, 0o600))
		if result := clustertest.Run(t, nil, "ship", "--url", front, "--state", filepath.Join(dir, "state"), file); result.Code != 0 {
			t.Fatalf("%+v", result)
		}
		awaitCount(t, c, "shipped", count)
	})
}
