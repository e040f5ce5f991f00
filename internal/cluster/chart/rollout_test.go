package chart

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/kube/kubetest"
)

func TestAWaitNamesThePodsThatHaveNoMachine(t *testing.T) {
	t.Parallel()
	api := kubetest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"items": [{"metadata": {"name": "logs-node-3"}, "status": {"conditions": [{"type": "PodScheduled", "status": "False"}]}}]}`)
	}))
	absent := httptest.NewServer(http.NotFoundHandler())
	defer absent.Close()
	gateway, err := client.New(client.Config{URLs: []string{absent.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Close()
	r := Release{API: api, Namespace: "ns", Name: "logs", Nodes: 4}
	if err := r.settle(t.Context(), gateway); !strings.Contains(fmt.Sprint(err), "no machine or volume for logs-node-3") {
		t.Errorf("got %v", err)
	}
}

func TestARolloutWaitsRatherThanStopASecondPod(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		// pods has a letter for each: ready, unready, stopping or missing.
		pods, template string
		nodes          int
		waits          bool
	}{
		{"rrr", "new", 3, false},
		{"urr", "new", 3, true},
		{"rsr", "new", 3, true},
		{"rmr", "new", 4, true},
		{"urr", "old", 4, false},
		{"rru", "new", 3, false},
		{"uuu", "new", 3, false},
		{"rrrur", "new", 3, false},
		{"urru", "new", 3, true},
	} {
		api := kubetest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case strings.HasSuffix(r.URL.Path, "/statefulsets/logs-node"):
				fmt.Fprintf(w, `{"metadata": {"annotations": {%q: "old"}}, "spec": {"replicas": %d}}`, templateAnnotation, len(c.pods))
			case strings.HasSuffix(r.URL.Path, "/pods"):
				var items []string
				for i, state := range c.pods {
					if rest, exists := map[rune]string{
						'r': `}, "status": {"conditions": [{"type": "Ready", "status": "True"}]}`,
						'u': `}, "status": {"conditions": [{"type": "Initialized", "status": "True"}, {"type": "Ready", "status": "False"}]}`,
						's': `, "deletionTimestamp": "2027-01-05T10:00:00Z"}, "status": {"conditions": [{"type": "Ready", "status": "True"}]}`,
					}[state]; exists {
						items = append(items, fmt.Sprintf(`{"metadata": {"name": "logs-node-%d"%s}`, i, rest))
					}
				}
				fmt.Fprintf(w, `{"items": [%s]}`, strings.Join(items, ","))
			default:
				http.NotFound(w, r)
			}
		}))
		r := Release{API: api, Namespace: "ns", Name: "logs", Nodes: c.nodes, Templates: map[string]string{"node": c.template, "gateway": "new"}}
		if err := r.checkRollouts(t.Context()); (err != nil) != c.waits || c.waits && !strings.Contains(err.Error(), "would stop logs-node-2") {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
