package backup_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func post(t *testing.T, c *clustertest.Cluster, path string, request any) {
	t.Helper()
	if err := c.Client().Call(t.Context(), http.MethodPost, "/api/v1/"+path, request, nil); err != nil {
		t.Fatal(err)
	}
}

// sendKeyed sends one line, whose message is its key too.
func sendKeyed(t *testing.T, c *clustertest.Cluster, dataset, message string) {
	t.Helper()
	sender, err := client.New(client.Config{URLs: []string{c.URL()}, Dataset: dataset})
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	clustertest.Eventually(t, "a line to be saved", func() error {
		_, err := sender.Ingest(t.Context(), client.IngestRequest{Body: fmt.Appendf(nil, `{"time":"2027-01-01T00:00:01Z","message":%q}`, message), Key: message})
		return err
	})
}

func expectOnly(t *testing.T, c *clustertest.Cluster, want ...string) {
	t.Helper()
	lines, summary := everything(t, c)
	var got []string
	for _, l := range lines {
		got = append(got, l.Message)
	}
	slices.Sort(got)
	if summary.Status != api.Complete || !slices.Equal(got, want) {
		t.Errorf("a %s answer has %q, want %q", summary.Status, got, want)
	}
}

func TestARestoreBringsBackWhatTheSettingsFileLacks(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file := api.AdminRequest{Settings: `rules: [{mask: 'hunter\d'}]`, Confirm: true}
	old := clustertest.Start(t, clustertest.Options{Shards: 1})
	post(t, old, "admin/apply", file)
	post(t, old, "admin/sign-out", api.AdminRequest{Names: []string{"leaver@example.com"}})
	reply, err := http.PostForm(old.URL()+"/api/v1/alerts", url.Values{"name": {"Declines"}, "role": {"search"}, "query": {"declined | stats count() as n | where n>0"},
		"labels": {`{"team":"pay"}`}, "annotations": {`{"note":"a"}`}})
	if err != nil || reply.StatusCode != http.StatusOK {
		t.Fatal(reply, err)
	}
	reply.Body.Close()
	sendKeyed(t, old, "", "order")
	run(t, old, 0, "", "admin", "delete", "--from", "1h", "--yes", "secret")
	run(t, old, 0, "1 of 1 shards", "backup", dir+"/1", "--part", "1/2")
	run(t, old, 0, "0 of 1 shards", "backup", dir+"/2", "--part", "2/2")
	old.Stop()

	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	post(t, c, "admin/apply", file)
	run(t, c, 0, "Restored 1 lines", "restore", "--yes", dir+"/1")
	run(t, c, 0, "Restored 0 lines", "restore", "--yes", dir+"/2")
	sendKeyed(t, c, "", "order")
	expectOnly(t, c, "order")

	run(t, c, 0, "Backed up", "backup", dir+"/again")
	var kept settings.Set
	if m, err := backup.Open(dir + "/again"); err != nil || pb.Decode(m.Settings, &kept) != nil {
		t.Fatal(err)
	}
	if len(kept.Alerts()) != 1 || kept.Alerts()[0].Labels != `{"team":"pay"}` || kept.Alerts()[0].Annotations != `{"note":"a"}` ||
		settings.LastSignOut(kept, []string{"leaver@example.com"}).IsZero() {
		t.Errorf("the cluster has the alerts %v and the sign-outs %v", kept.Alerts(), settings.SignOuts.Names(kept))
	}
}

func TestAChainBringsBackNoLineOfARemovedDataset(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	old := clustertest.Start(t, clustertest.Options{Shards: 1})
	old.SetDatasets("gone", "reused")
	for _, dataset := range []string{"default", "gone", "reused"} {
		sendKeyed(t, old, dataset, "early "+dataset)
	}
	run(t, old, 0, "Backed up 3", "backup", dir+"/full")
	old.SetDatasets("default")
	old.SetDatasets("reused")
	sendKeyed(t, old, "reused", "late")
	run(t, old, 0, "Backed up", "backup", dir+"/later", "--since", "10m")
	old.Stop()

	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.SetDatasets("reused")
	run(t, c, 0, "the dataset gone was removed", "restore", "--yes", dir+"/full", dir+"/later")
	c.SetDatasets("gone", "reused")
	run(t, c, 1, "removed datasets", "restore", "--yes", dir+"/full")
	expectOnly(t, c, "early default", "late")
}

func TestAChainKeepsLinesThatWereSentAgainAfterADelete(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	sendKeyed(t, c, "", "import")
	run(t, c, 0, "Backed up 1", "backup", dir+"/first")
	expireAll(t, c)
	run(t, c, 0, "0 lines match", "admin", "delete", "--from", "2020-01-01T00:00:00Z", "--to", "2030-01-01T00:00:00Z", "--yes", "import")
	sendKeyed(t, c, "", "import")
	run(t, c, 0, "Backed up 1", "backup", dir+"/second")
	c.Stop()

	c = clustertest.Start(t, clustertest.Options{Shards: 1})
	expireAll(t, c)
	// A replica that missed the later copy would take the erased one, so that must not be sent at all.
	if got := c.Run("restore", "--yes", dir+"/first", dir+"/second"); got.Code != 0 || !strings.Contains(got.Stdout, "Restored") || strings.Contains(got.Stdout, "stay deleted") {
		t.Errorf("%+v", got)
	}
	expectOnly(t, c, "import")
}

func TestLinesKeepTheirArrivalUnderANameThatWasUsedBefore(t *testing.T) {
	t.Parallel()
	dir, c := t.TempDir(), clustertest.Start(t, clustertest.Options{Shards: 1})
	sendKeyed(t, c, "", "order")
	horizon := time.Now().Add(2 * time.Second) // well before that of any removal, which leads by 10 s
	run(t, c, 0, "Backed up 1", "backup", dir+"/first")
	expectAged := func(restore ...string) {
		t.Helper()
		if got := c.Run(append([]string{"restore", "--yes"}, restore...)...); got.Code != 0 || strings.Contains(got.Stdout, "Their age now counts") {
			t.Fatalf("%+v", got)
		}
		clustertest.Eventually(t, "the preview to count the line", func() error {
			retention := max(time.Since(horizon)*16/17, time.Second).Truncate(time.Second) // The horizon trails by a sixteenth more.
			if err := os.WriteFile(dir+"/short.yaml", fmt.Appendf(nil, "datasets: {old: {retention: %v}}", retention), 0o600); err != nil {
				return err
			}
			if got := c.Run("admin", "apply", dir+"/short.yaml"); !strings.Contains(got.Stdout+got.Stderr, "1 now)") {
				return fmt.Errorf("%+v", got)
			}
			return nil
		})
	}
	for _, name := range []string{"old", "default", "old"} {
		c.SetDatasets(name)
	}
	expectAged("--into", "old", dir+"/first")
	run(t, c, 0, "Backed up 2", "backup", dir+"/second")
	c.Stop()
	c = clustertest.Start(t, clustertest.Options{Shards: 1})
	c.SetDatasets("old")
	expectAged(dir + "/second")
}

func TestOneClustersRemovalTakesNoLinesOfAnother(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.SetDatasets("pay")
	sendKeyed(t, c, "pay", "order")
	run(t, c, 0, "Backed up 1", "backup", dir+"/a")
	c.Stop()
	c = clustertest.Start(t, clustertest.Options{Shards: 1})
	for _, name := range []string{"pay", "default", "pay"} {
		c.SetDatasets(name)
	}
	run(t, c, 0, "Backed up 0", "backup", dir+"/b")
	run(t, c, 1, "removed one of that name", "restore", "--yes", dir+"/a", dir+"/b")
	run(t, c, 0, "Restored", "restore", "--yes", dir+"/a")
	expectOnly(t, c, "order")
}

func TestARestoreSaysToRepeatADeleteThatFoundNothingAndKeptNoQuery(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, c, 0, "0 lines match", "admin", "delete", "--from", "1h", "--forget-query", "--yes", "secret")
	run(t, c, 0, "repeat the delete", "restore", "--yes", "testdata/v1")
}

func TestAResumedBackupLacksTheLinesOfADatasetThatWasRemovedMeanwhile(t *testing.T) {
	t.Parallel()
	dir := t.TempDir() + "/backup"
	c := clustertest.Start(t, clustertest.Options{Nodes: 6, Shards: 2, InMemory: true})
	c.SetDatasets("gone")
	for i := range 20 {
		sendKeyed(t, c, "gone", fmt.Sprint("order ", i))
	}
	interruptBackup(t, c, dir)
	c.SetDatasets("default")
	run(t, c, 0, "every shard is read again", "backup", dir)
}
