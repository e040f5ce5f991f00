package deletes_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/residue"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fileWith(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// foldSecret makes deletes that find nothing, until the secret's is in a volume.
func foldSecret(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	for i := 0; ; i++ {
		if i == 32 { // A volume does not mix erased deletes with others, and erasure may never catch up with a stream of them.
			c.WaitFor("the deletes to be erased", func(s *api.Cluster) bool { return s.Deletions.Erased })
		}
		succeed(t, c, "admin", "delete", fmt.Sprint("absent", i), "--yes")
		files, err := os.ReadDir(filepath.Join(c.Nodes[0].Dir, deletes.Dir))
		must(t, err)
		if i > 32 && len(files) < 16 {
			return
		} else if i == 100 {
			t.Fatalf("a node has %d records", len(files))
		}
	}
}

func TestAFoldedDeleteHoldsAgainstRetriesOldDisksAndRestores(t *testing.T) {
	t.Parallel()
	c, backups := clustertest.Start(t, clustertest.Options{Shards: 2, InMemory: true}), t.TempDir()
	sendAll(c)
	succeed(t, c, "backup", backups+"/before")
	old := c.Nodes[1]
	old.Stop()
	rollBack := old.Snapshot()
	old.Start()
	c.WaitHealthy()
	deleteSecret(t, c)
	succeed(t, c, "backup", backups+"/single")
	foldSecret(t, c)
	count := c.Status().Deletions.Count
	succeed(t, c, "backup", backups+"/folded")

	old.Kill()
	rollBack()
	clustertest.KillAll(c.Controls)
	for _, m := range c.Controls {
		m.Wipe()
		m.Start()
	}
	old.Start()
	c.WaitHealthy()
	sendAll(c)
	expectRest(t, c)

	clustertest.KillAll(c.Nodes)
	for _, m := range c.Nodes {
		m.Wipe()
		m.Start()
	}
	c.WaitFor("the shards to start over", func(s *api.Cluster) bool {
		c.Run("admin", "accept-loss", "--yes")
		return s.Healthy && !slices.ContainsFunc(s.Shards, func(shard api.ShardStatus) bool { return shard.DoubtUntil.IsZero() })
	})
	c.SetDatasets("restored")
	succeed(t, c, "restore", backups+"/before", backups+"/single", backups+"/folded", "--into", "restored", "--yes")
	succeed(t, c, "admin", "acknowledge", "--yes")
	expectRest(t, c)
	if got := c.Status().Deletions; got.Count != count || got.Lines != 8 {
		t.Errorf("after %d deletes, the cluster has %+v", count, got)
	}
	c.Stop()

	// Another cluster takes the volume over, or only applies it to what it restores.
	for _, into := range [][]string{nil, {"--into", "restored"}} {
		other := clustertest.Start(t, clustertest.Options{Shards: 1, InMemory: true})
		if into != nil {
			other.SetDatasets("restored")
		}
		succeed(t, other, append([]string{"restore", backups + "/before", backups + "/single", backups + "/folded", "--yes"}, into...)...)
		expectRest(t, other)
		if past, err := other.Client().Deletes(t.Context()); into == nil && (len(past) != count || past[0].Lines != 8) {
			t.Errorf("of %d deletes it lists %d: %v", count, len(past), err)
		}
		other.Stop()
	}
}

func TestAFoldedDeleteIsRecoveredFromTheArchive(t *testing.T) {
	t.Parallel()
	c, store := clustertest.Start(t, clustertest.Options{Shards: 1, InMemory: true}), filepath.Join(t.TempDir(), "logs")
	location := (&url.URL{Scheme: "file", Path: store}).String()
	succeed(t, c, "admin", "apply", fileWith(t, fmt.Sprintf("archive: {url: %q, durable: true}\ndatasets: {default: {retention: 400d, hot: 1s}}\n", location)), "--yes")
	sendAll(c)
	succeed(t, c, "admin", "flush")
	deleteSecret(t, c)
	foldSecret(t, c)
	expectRest(t, c)
	c.Stop()

	c = clustertest.Start(t, clustertest.Options{Shards: 1, InMemory: true})
	succeed(t, c, "admin", "recover", location, "--yes")
	succeed(t, c, "admin", "acknowledge", "--yes")
	sendAll(c)
	succeed(t, c, "admin", "flush")
	expectRest(t, c)
	if found, err := residue.Under(store, secret); len(found) > 0 || err != nil {
		t.Errorf("the secret is in %v: %v", found, err)
	}
}

func TestValuesAreDeletedWholeAndListedWithoutTheirText(t *testing.T) {
	t.Parallel()
	s := clustertest.StartSecured(t)
	var body, values strings.Builder
	for _, customer := range []string{`"gone-1"`, `"gone-99999"`, `["x","gone-50000"]`, `4711`, `"gone-1x"`, `"GONE-1"`, `"a gone-1"`, `47110`} {
		fmt.Fprintf(&body, `{"message":"paid","customer":%s}`+"\n", customer)
	}
	s.MustRun("ship", s.File(body.String()+`{"message":"paid","other":"gone-1"}`+"\n"))
	for i := range api.MaxDeleteValues - 1 {
		fmt.Fprintf(&values, "gone-%d\r\n", i+1)
	}
	args := []string{"admin", "delete", "--field", "customer", "--values-file", s.File("\ufeff" + values.String() + "\r\n4711")}
	if r := s.Run("admin", "delete", "--field", "customer", "--values-file", s.File("gone-1\n\xff\n"), "--yes"); r.Code != 1 || !strings.Contains(r.Stderr, "line 2") {
		t.Errorf("a bad file gives %+v", r)
	}
	if got := s.MustRun(args...); !strings.HasPrefix(got, "4 lines match") {
		t.Errorf("a dry run prints %s", got)
	}
	if got := s.MustRun(append(args, "--yes")...); !strings.HasPrefix(got, "Deleted 4 lines") {
		t.Errorf("the delete prints %s", got)
	}
	if r := s.Run("count", "paid"); r.Stdout != "5\n" {
		t.Errorf("a count gives %+v", r)
	}
	clustertest.Eventually(t, "the record to say erased", func() error {
		var past api.PastDeletes
		must(t, json.Unmarshal([]byte(s.MustRun("admin", "deletes", "-o", "json")), &past))
		if d := past.Deletes; len(d) != 1 || d[0].Who == "" || d[0].Lines != 4 || d[0].Values != api.MaxDeleteValues || !d[0].Erased || time.Since(d[0].At) > time.Hour {
			return fmt.Errorf("it has %+v", d)
		}
		return nil
	})
	for _, m := range slices.Concat(s.Nodes, s.Gateways, []*clustertest.Member{s.Control}) {
		if found, err := residue.Under(m.Dir, "gone-99999"); len(found) > 0 || err != nil || strings.Contains(m.Output(), "gone-") {
			t.Errorf("%s has a value, in its log or in %v: %v", m.Name, found, err)
		}
	}
}

// sendDoomed sends requests that each end with one line to keep. Without keys, a retry on a busy machine would store lines twice.
func sendDoomed(c *clustertest.Cluster, requests, each int) {
	body := append(bytes.Repeat([]byte("doomed\n"), each), "kept\n"...)
	for i := range requests {
		c.Ingest(client.IngestRequest{Body: body, Key: fmt.Sprint(i), Params: url.Values{"sent_at": {time.Now().Format(time.RFC3339Nano)}}})
	}
}

func TestADeleteOfOverAMillionLinesGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 2, InMemory: true})
	const requests, each = 21, deletion.MaxLines / 10
	sendDoomed(c, requests, each)
	request, first := api.DeleteRequest{Query: "doomed", AllTime: true, Confirm: true, Timeout: "5m"}, api.DeleteReply{}
	body, err := json.Marshal(request)
	must(t, err)
	post, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.URL()+"/api/v1/admin/delete", bytes.NewReader(body))
	must(t, err)
	post.Header = http.Header{"Content-Type": {"application/json"}, api.PartsHeader: {"1"}}
	response, err := http.DefaultClient.Do(post)
	must(t, err)
	must(t, errors.Join(json.NewDecoder(response.Body).Decode(&first), response.Body.Close()))
	if !first.More || first.Deleted || first.Lines != deletion.MaxLines || first.Lines+first.Left != requests*each {
		t.Fatalf("the first part gives %+v", first)
	}
	r := c.Run("admin", "delete", "doomed", "--yes", "--timeout", "5m")
	if !strings.HasPrefix(r.Stdout, "Deleted 1100000 lines") || !strings.Contains(r.Stderr, "about 100000 are left") {
		t.Errorf("the rest gives %+v", r)
	}
	if count := succeed(t, c, "count", "*"); count != fmt.Sprintln(requests) {
		t.Errorf("%s lines are left", count)
	}
}

// A program that knows nothing of parts takes 200 to mean that every line is gone.
func TestACallerThatAsksForNoPartsHearsOnlyOfTheWholeDelete(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 2, InMemory: true})
	const requests, each = 11, deletion.MaxLines / 10
	sendDoomed(c, requests, each)
	request, reply := api.DeleteRequest{Query: "doomed", From: "1d", Confirm: true, Timeout: "5m"}, api.DeleteReply{}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour) // Call is impatient without a deadline.
	defer cancel()
	must(t, c.Client().Call(ctx, http.MethodPost, "/api/v1/admin/delete", request, &reply))
	if reply.More || !reply.Deleted || reply.Lines != requests*each {
		t.Errorf("the reply is %+v", reply)
	}
	if count := succeed(t, c, "count", "*"); count != fmt.Sprintln(requests) {
		t.Errorf("%s lines are left", count)
	}
	past, err := c.Client().Deletes(t.Context())
	if err != nil || len(past) != 2 {
		t.Fatalf("the deletes are %+v: %v", past, err)
	}
	clustertest.Eventually(t, "the audit to name both parts", func() error {
		if want := fmt.Sprintf("matched=%d&id=%s&id=%s", requests*each, past[0].ID, past[1].ID); !strings.Contains(c.Gateways[0].Output(), want) {
			return errors.New("it lacks " + want)
		}
		return nil
	})
}
