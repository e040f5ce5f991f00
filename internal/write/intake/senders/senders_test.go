//go:build external

package senders

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"text/template"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

const lines = 3000

// sender is a program, and one of the ways that its configuration can send.
type sender struct {
	program, mode string
	// retries says that it sends a refused request again.
	retries bool
}

var senders = []sender{
	{"otelcol", "http", true},
	{"otelcol", "json", true},
	{"otelcol", "grpc", true},
	{"rsyslogd", "tcp", true},
	{"rsyslogd", "default", true},
	{"rsyslogd", "relp", true},
	{"rsyslogd", "elasticsearch", false},
	{"node", "elasticsearch", true},
	{"node", "sniffing", false},
	{"node", "winston-elasticsearch", false},
	{"node", "pino", false},
	{"node", "winston", false},
}

func (s sender) name() string { return s.program + "-" + s.mode }

// target is what a sender's configuration needs to know.
type target struct {
	URL, GRPC, Syslog, RELP string
	Token, CA, Certificate  string // all empty without TLS
	reader                  *client.Client
}

func plainTarget(c *clustertest.Cluster) target {
	g := c.Gateways[0]
	return target{URL: g.URL, GRPC: g.OTLPGRPC, Syslog: g.Syslog, RELP: g.RELP, reader: c.Client()}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start runs the sender, until the test ends, on a file of numbered lines.
func (s sender) start(t *testing.T, to target) *clustertest.Member {
	m := clustertest.NewMember(t, s.name())
	must(t, os.MkdirAll(m.Dir, 0o700))
	input, config := filepath.Join(m.Dir, "input.log"), filepath.Join(m.Dir, "config")
	var text bytes.Buffer
	for i := range lines {
		fmt.Fprintf(&text, "ERROR from %s: naïve \"line\" %d\n", s.name(), i)
	}
	must(t, os.WriteFile(input, text.Bytes(), 0o600))

	path, err := exec.LookPath(s.program)
	must(t, err)
	var source string
	switch s.program {
	case "otelcol":
		source, m.Argv = "otelcol.yaml.tmpl", []string{path, "--config", config}
	case "rsyslogd":
		source, m.Argv = "rsyslog.conf.tmpl", []string{path, "-n", "-iNONE", "-f", config}
	case "node":
		source, m.Argv, m.Env = "node/send.js.tmpl", []string{path, config}, []string{"NODE_EXTRA_CA_CERTS=" + to.CA}
	}
	port := func(address string) string { return address[strings.LastIndex(address, ":")+1:] }
	form, err := template.New(filepath.Base(source)).Funcs(template.FuncMap{"port": port}).ParseFiles("testdata/" + source)
	must(t, err)
	text.Reset()
	must(t, form.Execute(&text, struct {
		target
		Mode, Dir, Input string
	}{to, s.mode, m.Dir, input}))
	must(t, os.WriteFile(config, text.Bytes(), 0o600))
	m.Start()
	return m
}

// await waits until one query, the same for every protocol, finds every line,
// and returns how many are repeats.
func (s sender) await(t *testing.T, to target) (repeats int) {
	t.Helper()
	clustertest.Eventually(t, "every line from "+s.name(), func() error {
		found, summary, err := to.reader.SearchAll(t.Context(), client.SearchRequest{
			Query: fmt.Sprintf(`level:error host:=web-17 message:"from %s: naïve"`, s.name()), From: "48h", Timeout: time.Minute,
		})
		if err != nil || summary.Status != "complete" {
			return fmt.Errorf("%+v: %w", summary, err)
		}
		seen := map[string]bool{}
		for _, l := range found {
			seen[strings.TrimSpace(l.Message)] = true
		}
		for i := range lines {
			if !seen[fmt.Sprintf(`ERROR from %s: naïve "line" %d`, s.name(), i)] {
				return fmt.Errorf("line %d is not among the %d found, such as %+v", i, len(found), found[:min(len(found), 1)])
			}
		}
		repeats = len(found) - lines
		return nil
	})
	return repeats
}

func deliverOnce(t *testing.T, to target, meanwhile func()) {
	var started []sender
	for _, s := range senders {
		if s.mode != "default" || to.Token == "" {
			s.start(t, to)
			started = append(started, s)
		}
	}
	meanwhile()
	for _, s := range started {
		if repeats := s.await(t, to); repeats > 0 {
			t.Errorf("%s: %d lines were repeated", s.name(), repeats)
		}
	}
}

func TestOnAHealthyCluster(t *testing.T) {
	t.Parallel()
	deliverOnce(t, plainTarget(clustertest.Start(t, clustertest.Options{})), func() {})
}

func TestWithANodeKilled(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	deliverOnce(t, plainTarget(c), c.Nodes[0].Kill)
}

// No write can be acknowledged until every protocol has had to refuse one.
func TestUnderBackPressure(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	to := plainTarget(c)
	for _, node := range c.Nodes {
		node.Pause()
	}
	for _, s := range senders {
		if s.retries {
			s.start(t, to)
		}
	}
	for _, protocol := range []string{"otlp", "otlp-grpc", "bulk", "syslog", "relp"} {
		clustertest.Eventually(t, "a refusal by "+protocol, func() error {
			return hasMetric(t, to.URL, fmt.Sprintf(`shardlight_intake_requests_total{outcome="retry",protocol=%q}`, protocol))
		})
	}
	for _, node := range c.Nodes {
		node.Resume()
	}
	for _, s := range senders {
		if !s.retries {
			continue
		}
		// The writes that timed out are stored once the nodes resume, and then sent again.
		if repeats := s.await(t, to); repeats > 0 {
			t.Errorf("%s: %d lines were repeated", s.name(), repeats)
		}
	}
}
