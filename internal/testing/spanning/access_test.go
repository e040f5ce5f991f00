package spanning

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

const datasets = "datasets: {pay: {}, audit: {}}\n"

// securedPair has a line "CLUSTER/DATASET" in each dataset of each cluster. The token of eu may read default and pay in us.
type securedPair struct {
	t          *testing.T
	eu, us     *clustertest.Secured
	remotesDir string
}

func startSecuredPair(t *testing.T) securedPair {
	p := securedPair{t: t, remotesDir: t.TempDir()}
	p.eu, p.us = clustertest.StartSecured(t, "--remotes-dir", p.remotesDir), clustertest.StartSecured(t)
	p.us.Apply(datasets + "roles: {from-eu: {read: [default, pay]}}")
	authority, err := os.ReadFile(filepath.Join(p.us.Dir, creds.PublicCAFile))
	if err != nil {
		t.Fatal(err)
	}
	p.write("us.pem", string(authority))
	p.write("us.token", token(p.us, "eu-gateways", "from-eu"))
	p.eu.Apply(datasets + fmt.Sprintf(`
clusters: {self: eu, remotes: {us: {urls: ['%s'], token_file: us.token, ca_file: us.pem}}}
roles: {on-call: {read: [default, audit], clusters: [us]}, payer: {read: [pay]}}`, strings.Join(p.us.URLs, "', '")))
	for name, cluster := range map[string]*clustertest.Secured{"eu": p.eu, "us": p.us} {
		for _, dataset := range []string{"default", "pay", "audit"} {
			p.call(cluster, admin(t, cluster), "/api/v1/ingest?dataset="+dataset, name+"/"+dataset)
		}
	}
	return p
}

func (p securedPair) write(name, text string) {
	if err := os.WriteFile(filepath.Join(p.remotesDir, name), []byte(text), 0o600); err != nil {
		p.t.Fatal(err)
	}
}

func token(c *clustertest.Secured, name, roles string) string {
	return c.MustRun("token", "create", c.Dir, name, "--role", roles)
}

func admin(t *testing.T, c *clustertest.Secured) string {
	text, err := os.ReadFile(filepath.Join(c.Dir, creds.AdminTokenFile))
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(text))
}

// open posts the body, unless it is empty.
func (p securedPair) open(c *clustertest.Secured, token, target, body string) *http.Response {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(p.t.Context(), method, c.URLs[0]+target, strings.NewReader(body))
	if err != nil {
		p.t.Fatal(err)
	}
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := c.Transport.RoundTrip(req)
	if err != nil {
		p.t.Fatal(err)
	}
	return resp
}

func (p securedPair) call(c *clustertest.Secured, token, target, body string) (status int, reply string) {
	resp := p.open(c, token, target, body)
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body) // The caller finds a part missing.
	return resp.StatusCode, string(text)
}

var seen = regexp.MustCompile(`"message":"(\w+/\w+)"|"summary":{"status":"(\w+)"`)

// expect requires a search of eu to give some messages and its verdict, sorted, or an HTTP status.
func (p securedPair) expect(token, parameters, want string) {
	p.t.Helper()
	p.expectOf("search", token, parameters, want)
}

func (p securedPair) expectOf(read, token, parameters, want string) {
	p.t.Helper()
	status, reply := p.call(p.eu, token, "/api/v1/"+read+"?q=*&timeout=1m&"+parameters, "")
	var got []string
	for _, match := range seen.FindAllStringSubmatch(reply, -1) {
		got = append(got, match[1]+match[2])
	}
	slices.Sort(got)
	if status != http.StatusOK {
		got = []string{fmt.Sprint(status)}
	}
	if strings.Join(got, " ") != want {
		p.t.Errorf("%s gives %v, and not %s: %s", parameters, got, want, reply)
	}
}

// tail follows every cluster from before the test began, and requires its first messages. Its result reads on to the end.
func (p securedPair) tail(token, want string) (rest func() string) {
	resp := p.open(p.eu, token, "/api/v1/tail?q=*&cluster=*&rewind=5m&timeout=2m", "") //nolint:bodyclose // rest closes it
	records := bufio.NewReader(resp.Body)
	var got []string
	for len(got) <= strings.Count(want, " ") {
		record, err := records.ReadString('\n')
		if match := seen.FindStringSubmatch(record); match != nil {
			got = append(got, match[1]+match[2])
		} else if err != nil {
			break
		}
	}
	if slices.Sort(got); strings.Join(got, " ") != want {
		p.t.Errorf("a tail gives %v, and not %s", got, want)
	}
	return func() string {
		defer resp.Body.Close()
		text, _ := io.ReadAll(records) // It may be cut off.
		return string(text)
	}
}

func (p securedPair) awaitReachable(want bool) {
	clustertest.Eventually(p.t, "the remote's state to change", func() error {
		if status := p.eu.MustRun("status"); strings.Contains(status, "us (reachable") != want {
			return errors.New(status)
		}
		return nil
	})
}

func TestNobodyReadsMoreThanBothClustersAllow(t *testing.T) {
	t.Parallel()
	p := startSecuredPair(t)
	p.awaitReachable(true)
	root, onCall, payer, both := admin(t, p.eu), token(p.eu, "ann", "on-call"), token(p.eu, "bo", "payer"), token(p.eu, "cy", "on-call,payer")

	p.expect(root, "", "complete eu/audit eu/default eu/pay")
	p.expect(root, "cluster=us", "complete us/default us/pay")
	p.expect(root, "cluster=us&dataset=audit", "403")
	p.expect(root, "cluster=mars", "400")
	p.expect(onCall, "cluster=*", "complete eu/audit eu/default us/default")
	p.expect(onCall, "cluster=us&dataset=pay", "403")
	p.expect(payer, "cluster=*", "complete eu/pay")
	p.expect(payer, "cluster=us", "403")
	p.expect(payer, "cluster=mars", "403")
	p.expect(both, "cluster=us", "complete us/default")
	p.expect(both, "cluster=eu,us&dataset=pay", "403")

	for token, want := range map[string]string{root: "1 2", onCall: "1 0", payer: "0 0"} {
		var status api.Cluster
		_, reply := p.call(p.eu, token, "/api/v1/cluster", "")
		err := json.Unmarshal([]byte(reply), &status)
		if got := fmt.Sprint(len(status.Remotes), strings.Count(reply, `"url"`)); err != nil || got != want || status.Name != "eu" {
			t.Errorf("the remotes and their URLs number %s, and not %s: %s", got, want, reply)
		}
	}
	if _, reply := p.call(p.eu, root, "/api/v1/admin/delete", `{"query":"pay"}`); !strings.Contains(reply, `"lines":1,`) || !strings.Contains(reply, "Run it in us too") {
		t.Errorf("a delete says %s", reply)
	}

	p.call(p.eu, onCall, "/api/v1/count?cluster=*&q=needle-7", "")
	for c, words := range map[*clustertest.Secured][]string{p.eu: {"needle-7", `"ann"`, "cluster="}, p.us: {"needle-7", `"eu-gateways"`, "for=ann"}} {
		clustertest.Eventually(t, fmt.Sprint("an audit with ", words), func() error {
			for entry := range strings.Lines(c.Gateways[0].Output() + c.Gateways[1].Output()) {
				if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(entry, word) }) {
					return nil
				}
			}
			return errors.New("there is none")
		})
	}

	p.expectOf("tail", root, "cluster=us&dataset=audit", "403")
	restOfTail := p.tail(onCall, "eu/audit eu/default us/default")
	if said := p.eu.Apply("roles: {on-call: {read: [default]}, payer: {read: [pay]}}"); !strings.Contains(said, "lines of the cluster us from: role on-call") {
		t.Errorf("taking the remote from a role says: %s", said)
	}
	p.expect(onCall, "cluster=us", "403")
	p.call(p.us, admin(t, p.us), "/api/v1/ingest", "us/late")
	if rest := restOfTail(); strings.Contains(rest, `"message"`) {
		t.Errorf("a tail goes on with %s", rest)
	}

	p.write("us.token", admin(t, p.eu))
	p.awaitReachable(false)
	p.expect(root, "cluster=*&dataset=pay", "eu/pay partial")
	if unreachable := p.eu.MustRun("status"); !strings.Contains(unreachable, "does not accept this gateway's token_file") {
		t.Error(unreachable)
	}
	p.write("us.token", token(p.us, "eu-gateways-2", "from-eu"))
	p.awaitReachable(true)
	p.expect(root, "cluster=*&dataset=pay", "complete eu/pay us/pay")
}
