package chart

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/base/kube/kubetest"
)

// namespace is one with Secrets and bound volume claims, and no StatefulSet.
type namespace struct {
	mu      sync.Mutex
	secrets map[string]secret
	claims  []string
	// writesLeft is how many Secrets can be written before the server fails.
	writesLeft int
	// afterLasts is how many deletes an earlier job survives. Meanwhile nothing else is served.
	afterLasts int
}

func (n *namespace) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	path := strings.TrimPrefix(r.URL.Path, "/api/v1/namespaces/ns/")
	s, found := n.secrets[strings.TrimPrefix(path, "secrets/")]
	switch {
	case r.Method == http.MethodDelete && strings.HasSuffix(path, "/jobs/logs-after"):
		if n.afterLasts == 0 {
			http.NotFound(w, r)
		}
		n.afterLasts = max(0, n.afterLasts-1)
	case n.afterLasts > 0:
		http.Error(w, "the earlier job still runs", http.StatusConflict)
	case path == "persistentvolumeclaims":
		var items []any
		for _, name := range n.claims {
			items = append(items, map[string]any{"metadata": map[string]string{"name": name}, "spec": map[string]string{"volumeName": "v"}})
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"items": items})
	case r.Method != http.MethodGet:
		s = secret{}
		if err := json.NewDecoder(r.Body).Decode(&s); err != nil || n.writesLeft == 0 || s.ResourceVersion != n.secrets[s.Name].ResourceVersion {
			http.Error(w, "refused", http.StatusConflict)
			return
		}
		s.ResourceVersion += "1"
		n.secrets[s.Name], n.writesLeft = s, n.writesLeft-1
	case found:
		_ = json.NewEncoder(w).Encode(s)
	default:
		http.NotFound(w, r)
	}
}

func (n *namespace) before(t *testing.T, nodes int, hosts ...string) error {
	r := Release{API: kubetest.Serve(t, n), Namespace: "ns", Name: "logs", Nodes: nodes, Hosts: hosts, Dir: t.TempDir(), Say: func(string) {}}
	return r.Before(t.Context())
}

func TestCredentialsAreMadeOnce(t *testing.T) {
	t.Parallel()
	n := &namespace{secrets: map[string]secret{}, writesLeft: 2}
	if err := n.before(t, 3, "a"); err == nil {
		t.Fatal("a step that could not write succeeded")
	}
	early := maps.Clone(n.secrets)
	n.writesLeft = 1000
	for range 2 {
		if err := n.before(t, 3, "a"); err != nil {
			t.Fatal(err)
		}
		for name, s := range early {
			if name != "logs-authority" && !maps.EqualFunc(s.Data, n.secrets[name].Data, bytes.Equal) {
				t.Errorf("%s has changed", name)
			}
		}
		early = maps.Clone(n.secrets)
	}

	if err := n.before(t, 3, "a", "logs.example.com"); err != nil {
		t.Fatal(err)
	}
	pem := n.secrets["logs-member"].Data[creds.GatewayCertFile]
	certificate, err := tls.X509KeyPair(pem, pem)
	if err != nil || certificate.Leaf.VerifyHostname("logs.example.com") != nil {
		t.Errorf("the certificate lacks the new host: %v", err)
	}
	for _, kept := range [][2]string{{"logs-member", creds.DeleteKeyFile}, {"logs-member", creds.MemberCAFile}, {"logs-ship", "token"}} {
		if was := early[kept[0]].Data[kept[1]]; len(was) == 0 || !bytes.Equal(was, n.secrets[kept[0]].Data[kept[1]]) {
			t.Errorf("the renewal has not kept %s", kept)
		}
	}
}

func TestAnInstallMustFitTheDisksThatAreLeft(t *testing.T) {
	t.Parallel()
	n := &namespace{secrets: map[string]secret{}, writesLeft: 1000, claims: []string{"data-other-node-9", "data-logs-node-x-node-9", "data-logs-gateway-9"}}
	if err := n.before(t, 5, "a"); err != nil {
		t.Fatal(err)
	}
	n.claims = append(n.claims, "data-logs-node-0", "data-logs-node-3")
	for nodes, refused := range map[int]bool{3: true, 4: false, 5: true} {
		if err := n.before(t, nodes, "a"); strings.Contains(fmt.Sprint(err), "nodes.count=4") != refused || !refused && err != nil {
			t.Errorf("%d nodes gave %v", nodes, err)
		}
	}
	delete(n.secrets, "logs-authority")
	if err := n.before(t, 4, "a"); !strings.Contains(fmt.Sprint(err), "logs-authority is gone") {
		t.Errorf("disks without their credentials gave %v", err)
	}
}

func TestAnAbandonedJobEndsFirst(t *testing.T) {
	t.Parallel()
	n := &namespace{secrets: map[string]secret{}, writesLeft: 1000, afterLasts: 2}
	if err := n.before(t, 3, "a"); err != nil {
		t.Fatal(err)
	}
}

func TestANodeLeavesOnlyIfNoLineDependsOnIt(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*census){
		"":             func(*census) {},
		"not draining": func(c *census) { c.leaving[0].State = "active" },
		"a replica":    func(c *census) { c.leaving[0].Replicas = 1 },
		"unhealthy":    func(c *census) { c.Healthy = false },
		"a loss":       func(c *census) { c.Shards[0].DoubtUntil = time.Now() },
	} {
		c := census{Cluster: &api.Cluster{Healthy: true, Shards: make([]api.ShardStatus, 1)}, leaving: []api.NodeStatus{{State: "draining"}}}
		spoil(&c)
		if err := c.checkDrained(); (err == nil) != (name == "") {
			t.Errorf("%q gave %v", name, err)
		}
	}
}
