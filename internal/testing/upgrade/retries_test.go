//go:build external

package upgrade

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// retries is some requests of four lines each, of which a delete takes one.
type retries struct {
	t    *testing.T
	c    *clustertest.Cluster
	sent []client.IngestRequest
}

func (r *retries) apply(settings string) {
	run(r.t, r.c, "admin", "apply", fileWith(r.t, settings), "--yes")
}

func (r *retries) sendNext(dataset string) {
	request := client.IngestRequest{Key: fmt.Sprint(len(r.sent))}
	if dataset != "" {
		request.Params = url.Values{"dataset": {dataset}}
	}
	for _, service := range []string{"web", "gone", "payments", "mail"} {
		request.Body = fmt.Appendf(request.Body, `{"time":%q,"message":"paid","service":%q}`+"\n", time.Now().Format(time.RFC3339Nano), service)
	}
	r.c.Ingest(request)
	r.sent = append(r.sent, request)
}

func (r *retries) deleteOneLineOfEach() {
	clustertest.Eventually(r.t, "a delete", func() error {
		_, err := r.c.Client().Delete(r.t.Context(), api.DeleteRequest{Query: "service:=gone", From: "1h", Confirm: true}, nil)
		return err
	})
}

func (r *retries) upgradeTo(program string, version shardmap.ClusterVersion) {
	for _, m := range slices.Concat(r.c.Gateways, r.c.Controls, r.c.Nodes) {
		m.Stop()
		m.Argv[0] = program
		m.Start()
	}
	r.c.WaitFor("the cluster version to rise", func(s *api.Cluster) bool { return s.ClusterVersion == int(version) && diagnose.Settled(s) })
}

// expectNothingNew sends each request again. Only those with some keys may be refused, and must be.
func (r *retries) expectNothingNew(refused ...string) {
	for _, request := range r.sent {
		if !slices.Contains(refused, request.Key) {
			r.c.Ingest(request)
		} else if _, err := r.c.Client().Ingest(r.t.Context(), request); err == nil || !strings.Contains(err.Error(), "a delete has taken") {
			r.t.Errorf("the retry of request %s gives %v", request.Key, err)
		}
	}
	for query, want := range map[string]int{"paid": 3 * len(r.sent), "service:=gone": 0} {
		if got := r.c.Run("count", query); got.Stdout != fmt.Sprintln(want) {
			r.t.Errorf("a count of %s gives %+v, and not %d", query, got, want)
		}
	}
}

func TestARetryFromBeforeReceiptsIsStoredOnceAcrossChanges(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T) *retries {
		t.Parallel()
		r := &retries{t: t, c: clustertest.Start(t, clustertest.Options{Program: clustertest.Release(t, beforeReceipts.commit), InMemory: true})}
		r.sendNext("")
		return r
	}
	startWithChanges := func(t *testing.T) *retries {
		r := start(t)
		for _, settings := range []string{
			`{datasets: {default: {}, a: {aliases: [shop]}, b: {}}, rules: [{match: "service:=web", dataset: b}]}`,
			`{datasets: {default: {}, a: {}, b: {aliases: [shop]}}, rules: [{match: "service:=payments", dataset: a}]}`,
		} {
			r.apply(settings)
			r.sendNext("")
			r.sendNext("shop")
		}
		r.deleteOneLineOfEach()
		return r
	}
	const lastSettings = `{datasets: {default: {aliases: [shop]}, a: {}, b: {}}, rules: [{match: "service:=mail", dataset: a}]}`
	t.Run("straight from 0.3.3", func(t *testing.T) {
		r := startWithChanges(t)
		r.upgradeTo(clustertest.Binary(t), shardmap.SupportedClusterVersion)
		r.apply(lastSettings)
		r.expectNothingNew()
	})
	t.Run("by a backup of 0.3.3", func(t *testing.T) {
		r, backup := startWithChanges(t), filepath.Join(t.TempDir(), "backup")
		run(t, r.c, "backup", backup)
		r.c.Stop()
		r.c = clustertest.Start(t, clustertest.Options{InMemory: true})
		r.apply(lastSettings)
		run(t, r.c, "restore", "--yes", backup)
		r.expectNothingNew()
	})
	t.Run("by way of 0.6.0", func(t *testing.T) {
		r := start(t)
		r.apply(`{rules: [{match: absent, drop: true}]}`)
		r.sendNext("")
		r.apply(`{datasets: {default: {}, b: {}}, rules: [{match: "service:=mail", dataset: b}]}`) // 0.6.0 forgets these.
		r.sendNext("")
		r.deleteOneLineOfEach()
		r.upgradeTo(clustertest.Release(t, beforeFormerIntake.commit), shardmap.VersionFormerIntake-1)
		r.apply(`{datasets: {default: {}, b: {}}, rules: [{match: "service:=web", dataset: b}]}`)
		r.upgradeTo(clustertest.Binary(t), shardmap.SupportedClusterVersion)
		r.expectNothingNew(r.sent[2].Key)
	})
}
