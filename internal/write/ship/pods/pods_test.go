package pods

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/kube"
	"github.com/shardlight/shardlight/internal/base/kube/kubetest"
)

func object(uid, track string) kube.Object {
	return kube.Object{Meta: kube.Meta{Name: "pod-" + uid, UID: uid, Labels: map[string]string{"track": track}}}
}

func await(t *testing.T, d *Directory, uid, want string) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		if fields, _ := d.Fields(uid); fmt.Sprint(fields) == want {
			return
		} else if time.Since(start) > 2*time.Minute {
			t.Fatalf("%s has %v, want %s", uid, fields, want)
		}
	}
}

func TestPodsAreFollowedAndRemembered(t *testing.T) {
	t.Parallel()
	var listed atomic.Pointer[[]kube.Object]
	events := make(chan map[string]any)
	api := kubetest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		if query.Get("fieldSelector") != "spec.nodeName=m1" || listed.Load() == nil {
			http.Error(w, "not now", http.StatusServiceUnavailable)
		} else if !query.Has("watch") {
			_ = json.NewEncoder(w).Encode(map[string]any{"metadata": kube.Meta{ResourceVersion: "7"}, "items": listed.Load()})
		}
		for query.Get("resourceVersion") == "7" {
			w.(http.Flusher).Flush()
			select {
			case event := <-events:
				_ = json.NewEncoder(w).Encode(event)
				if event["type"] == "ERROR" {
					return
				}
			case <-r.Context().Done():
				return
			}
		}
	}))
	path := filepath.Join(t.TempDir(), "state", "pods.json")
	d := Open(path, func(string) {})
	tried, stop := d.Watch(api, "m1")
	defer stop()
	<-tried
	if _, known := d.Fields("a"); known {
		t.Fatal("a pod is known before the API server has answered")
	}

	listed.Store(&[]kube.Object{object("a", "canary")})
	await(t, d, "a", "[{workload pod-a} {pod_labels.track canary}]")
	events <- map[string]any{"type": "MODIFIED", "object": object("a", "stable")}
	events <- map[string]any{"type": "ADDED", "object": object("b", "brief")}
	events <- map[string]any{"type": "DELETED", "object": object("b", "brief")}
	listed.Store(&[]kube.Object{object("c", "missed")})
	events <- map[string]any{"type": "ERROR", "object": map[string]any{"kind": "Status", "code": 410}}
	await(t, d, "c", "[{workload pod-c} {pod_labels.track missed}]")
	stop()

	later := Open(path, func(text string) { t.Error(text) })
	await(t, later, "a", "[{workload pod-a} {pod_labels.track stable}]")
	await(t, later, "b", "[{workload pod-b} {pod_labels.track brief}]")
}

func TestOnlyTheLatestDeletedPodsAreRemembered(t *testing.T) {
	t.Parallel()
	d := Open(filepath.Join(t.TempDir(), "pods.json"), nil)
	d.put("running", pod{})
	for i := range maxGone + 1 {
		d.put(fmt.Sprint(i), pod{Gone: time.Unix(int64(i), 0)})
	}
	if err := d.save(); err != nil {
		t.Fatal(err)
	}
	for uid, want := range map[string]bool{"running": true, "0": false, "1": true} {
		if _, known := d.Fields(uid); known != want {
			t.Errorf("%s is known: %t", uid, known)
		}
	}
}

func TestWorkloads(t *testing.T) {
	t.Parallel()
	created := time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct{ kind, owner, want string }{
		{"ReplicaSet", "web-api-7d4b9c", "web-api"},
		{"ReplicaSet", "bare-set", "bare-set"},
		{"StatefulSet", "kafka-2", "kafka-2"},
		{"Job", fmt.Sprint("report-", created.Unix()/60), "report"},
		{"Job", "migrate-20270110", "migrate-20270110"},
		{"Node", "m1", "the-pod"},
	} {
		meta := kube.Meta{
			Name: "the-pod", Created: created, Labels: map[string]string{"pod-template-hash": "7d4b9c"},
			Owners: []kube.Owner{{Kind: "ConfigMap", Name: "other"}, {Kind: c.kind, Name: c.owner, Controller: true}},
		}
		if got := workloadOf(meta); got != c.want {
			t.Errorf("%s %s gave %s", c.kind, c.owner, got)
		}
	}
}
