package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// sendAsTenant sends one line, whose message is its key too. The tenant may be empty.
func sendAsTenant(t *testing.T, c *clustertest.Cluster, tenant, message string) {
	t.Helper()
	body := fmt.Sprintf(`{"time":"2027-01-01T00:00:01Z","message":%q}`, message)
	clustertest.Eventually(t, "a line to be saved", func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.URL()+"/api/v1/ingest", strings.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Idempotency-Key", message)
		if tenant != "" {
			request.Header.Set("X-Scope-OrgID", tenant)
		}
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusOK {
			return errors.New(reply.Status)
		}
		return nil
	})
}

// The backup is of a cluster at version 3, with one shard, that took this request and one of a tenant.
func TestARetryIsStoredOnceAfterAnOldBackupIsRestored(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, c, 0, "Restored 2 lines", "restore", "--yes", "testdata/shared-keys")
	sendAsTenant(t, c, "", "plain")
	expectOnly(t, c, "plain", "tenant")

	// A tenant's request had another name at that version, so it repeats, but only once.
	for range 2 {
		sendAsTenant(t, c, "acme", "tenant")
		expectOnly(t, c, "plain", "tenant", "tenant")
	}
}

func TestARetryThatIsDatedAheadIsStoredOnceAfterARestore(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	sendBoth := func(c *clustertest.Cluster) {
		for message, at := range map[string]time.Time{"ahead": now.Add(10 * time.Minute), "present": now} {
			c.Ingest(client.IngestRequest{Key: message, Body: fmt.Appendf(nil, `{"time":%q,"message":%q}`, at.Format(time.RFC3339), message)})
		}
	}
	const datasets = "datasets: {default: {}, pay: {}}\n"
	before := api.AdminRequest{Settings: datasets + "rules: [{match: 'ahead OR present', dataset: pay}]", Confirm: true}
	after := api.AdminRequest{Settings: datasets + "rules: [{match: other, dataset: pay}]", Confirm: true}
	old := clustertest.Start(t, clustertest.Options{Shards: 1})
	post(t, old, "admin/apply", before)
	sendBoth(old)
	post(t, old, "admin/apply", after)
	run(t, old, 0, "Backed up 2", "backup", dir)
	old.Stop()

	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	post(t, c, "admin/apply", after)
	run(t, c, 0, "Restored 2 lines", "restore", "--yes", dir)
	sendBoth(c)
	expectCountIn(t, c, "pay", "*", 2)
	expectCountIn(t, c, "default", "present", 0)
	expectCountIn(t, c, "default", "ahead", 0)
}

func TestAnotherTenantIsNotTakenForTheSenderOfAnOldBackup(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, c, 0, "Restored 2 lines", "restore", "--yes", "testdata/shared-keys")
	sendAsTenant(t, c, "other", "plain")
	sendAsTenant(t, c, "other", "tenant")
	expectCountIn(t, c, "default", "tenant:=other", 2)
}

func TestARetryIsStoredOnceIfItsAliasHasMovedSinceTheBackup(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	start := func(datasets string) *clustertest.Cluster {
		c := clustertest.Start(t, clustertest.Options{Shards: 1})
		post(t, c, "admin/apply", api.AdminRequest{Settings: "datasets: " + datasets, Confirm: true})
		return c
	}
	old := start("{a: {aliases: [shop]}, b: {}}")
	sendKeyed(t, old, "shop", "order")
	run(t, old, 0, "Backed up 1", "backup", dir)
	old.Stop()
	c := start("{a: {}, b: {aliases: [shop]}}")
	run(t, c, 0, "Restored 1", "restore", "--yes", dir)
	sendKeyed(t, c, "shop", "order")
	expectCountIn(t, c, "a", "order", 1)
	expectCountIn(t, c, "b", "order", 0)
	got := c.Run(append([]string{"search", "-o", "json"}, countIn("a", "order")[1:]...)...)
	if !strings.Contains(got.Stdout, "order") || strings.Contains(got.Stdout, "shop") {
		t.Errorf("the line must not show its alias: %+v", got)
	}
}
