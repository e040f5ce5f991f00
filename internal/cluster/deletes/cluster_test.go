package deletes_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/residue"
)

const secret = "hunter2xyzzy"

var began = time.Now().Add(-time.Hour)

// sendAll sends 8 keyed requests of 10 lines. One line of each has the secret.
func sendAll(c *clustertest.Cluster) {
	for key := range 8 {
		var body bytes.Buffer
		for i := range 10 {
			message := fmt.Sprintf("order %d-%d", key, i)
			if i == key {
				message += " password " + secret
			}
			fmt.Fprintf(&body, `{"time":%q,"message":%q}`+"\n", began.Add(time.Duration(i)).Format(time.RFC3339Nano), message)
		}
		c.Ingest(client.IngestRequest{Body: body.Bytes(), Key: fmt.Sprint(key)})
	}
}

// succeed runs a command until it succeeds, since a cluster on a busy machine may refuse it.
func succeed(t *testing.T, c *clustertest.Cluster, args ...string) (output string) {
	t.Helper()
	clustertest.Eventually(t, args[0], func() error {
		r := c.Run(args...)
		output = r.Stdout
		if r.Code != 0 {
			return errors.New(r.Stderr)
		}
		return nil
	})
	return output
}

func deleteSecret(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	succeed(t, c, "admin", "delete", secret, "--from", "1d", "--to", "now", "--yes")
}

// expectRest requires exactly the lines that never had the secret, and in time no file with it.
func expectRest(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	lines := succeed(t, c, "search", "*", "--from", "1d")
	count := succeed(t, c, "count", "*", "--from", "1d")
	if strings.Count(lines, "\n") != 72 || strings.Count(lines, "order") != 72 || strings.Contains(lines, secret) || count != "72\n" {
		t.Fatalf("the count is %s, and the lines are:\n%s", count, lines)
	}
	c.WaitFor("the lines to be erased", func(s *api.Cluster) bool { return s.Deletions != nil && s.Deletions.Erased })
	clustertest.Eventually(t, "the secret to be in no file", func() error {
		found, err := residue.Under(c.Dir, secret)
		if len(found) > 0 {
			return fmt.Errorf("it is in %v", found)
		}
		return err
	})
}

func TestARetryToAStandInThatIsNewerThanTheDeleteBringsNothingBack(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 6, Shards: 1})
	sendAll(c)
	deleteSecret(t, c)
	succeed(t, c, "admin", "shards", "2", "--yes")
	status := c.WaitFor("the new shard", func(s *api.Cluster) bool { return s.Healthy && !s.Growing && len(s.Shards) == 2 })
	var home []*clustertest.Member
	for _, name := range status.Shards[0].Replicas {
		if !slices.Contains(status.Shards[1].Replicas, name) {
			home = append(home, c.Member(name))
		}
	}
	clustertest.KillAll(home)
	sendAll(c)
	if r := c.Run("search", "*", "--from", "1d"); strings.Contains(r.Stdout, secret) {
		t.Fatalf("the stand-in shows:\n%s", r.Stdout)
	}

	// Nobody knows which lines match while a shard is down.
	r := c.Run("admin", "delete", secret, "--from", "1d", "--yes", "--timeout", "1s")
	if len(home) == 3 && (r.Code == 0 || !strings.Contains(r.Stderr, "nothing was deleted")) {
		t.Fatalf("a delete with a shard down: %+v", r)
	}
	for _, m := range home {
		m.Start()
	}
	expectRest(t, c)
}

func TestADeleteOutlivesTheDisksOfEveryNodeAndOfControl(t *testing.T) {
	t.Parallel()
	c, backups := clustertest.Start(t, clustertest.Options{Shards: 2}), t.TempDir()
	sendAll(c)
	succeed(t, c, "backup", backups+"/before")
	deleteSecret(t, c)
	succeed(t, c, "backup", backups+"/after")

	replace := func(members []*clustertest.Member) {
		clustertest.KillAll(members)
		for _, m := range members {
			m.Wipe()
			m.Start()
		}
	}
	replace(c.Controls)
	clustertest.Eventually(t, "the new controller to hold the record", func() error {
		found, err := residue.Under(c.Member(c.WaitFor("a controller", func(s *api.Cluster) bool { return s.Controller != "" }).Controller).Dir, "SLDL")
		if len(found) == 0 {
			return errors.New("it has none")
		}
		return err
	})
	replace(c.Nodes)
	c.WaitFor("the shards to start over", func(s *api.Cluster) bool {
		c.Run("admin", "accept-loss", "--yes")
		return s.Healthy && !slices.ContainsFunc(s.Shards, func(shard api.ShardStatus) bool { return shard.DoubtUntil.IsZero() })
	})
	c.SetDatasets("restored")
	succeed(t, c, "restore", backups+"/before", "--into", "restored", "--yes")
	succeed(t, c, "admin", "acknowledge", "--yes")
	expectRest(t, c)

	// The later backup carries the delete into another cluster, even beside the earlier one.
	c.Stop()
	other := clustertest.Start(t, clustertest.Options{Shards: 3})
	succeed(t, other, "restore", "--check", backups+"/after")
	succeed(t, other, "restore", backups+"/before", backups+"/after", "--yes")
	expectRest(t, other)
}

func TestABadDeleteIsRefusedAndDeletesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	sendAll(c)
	for want, args := range map[string][]string{
		"give a query":       {"--from", "1d"},
		"may not be empty":   {"order", "--from", ""},
		"--to needs":         {"order", "--to", "now"},
		"from is after to":   {"order", "--from", "2027-01-02", "--to", "2027-01-01"},
		"has no stage stats": {"* | stats count()", "--from", "1d"},
		"^":                  {"(order", "--from", "1d"},
	} {
		r := c.Run(append([]string{"admin", "delete", "--yes"}, args...)...)
		if r.Code != 1 || !strings.Contains(r.Stderr, want) {
			t.Errorf("%q: %+v, want %q", args, r, want)
		}
	}
	if got := succeed(t, c, "admin", "delete", "absent", "--from", "1d", "--yes"); !strings.HasPrefix(got, "0 lines match") {
		t.Errorf("a delete of nothing printed %q", got)
	}
	if count := succeed(t, c, "count", "*", "--from", "1d"); count != "80\n" || c.Status().Deletions.Count != 1 || c.Status().Deletions.Lines != 0 {
		t.Errorf("%s lines are left", count)
	}

	// Stages and terms that exclude select as they do in a search.
	succeed(t, c, "admin", "delete", "-host:a", `| extract /password (?P<p>\S+)/ | where p:*`, "--from", "1d", "--yes")
	expectRest(t, c)
}

func TestAnOldDiskThatReachesNobodyShowsNothingAsALastResort(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1, InMemory: true})
	sendAll(c)
	old := c.Nodes[0]
	clustertest.Eventually(t, "the node to have the secret", func() error {
		found, err := residue.Under(old.Dir, secret)
		if len(found) == 0 {
			return errors.New("it has not")
		}
		return err
	})
	// The node runs during the delete, since control would drop it after 3 s, and nobody would then ask it.
	earlier := old.Dir + ".earlier"
	old.Stop()
	must(t, os.CopyFS(earlier, os.DirFS(old.Dir)))
	old.Start()
	c.WaitHealthy()
	deleteSecret(t, c)
	c.WaitHealthy()
	clustertest.KillAll(slices.Concat(c.Controls, c.Nodes))
	must(t, errors.Join(os.RemoveAll(old.Dir), os.Rename(earlier, old.Dir)))
	old.Start()
	clustertest.Eventually(t, "the node to refuse", func() error {
		r := c.Run("search", "*", "--from", "1d", "--timeout", "1s")
		if strings.Contains(r.Stdout, secret) {
			t.Fatalf("the search shows:\n%s", r.Stdout)
		}
		if !strings.Contains(r.Stderr, "which lines were deleted") {
			return errors.New(r.Stderr)
		}
		return nil
	})
}

// Expired lines may match on a replica that did not answer, so such a delete must take effect too.
func TestADeleteThatFindsNoLineStillRemovesTheExpiredOnes(t *testing.T) {
	t.Parallel()
	c, backup := clustertest.Start(t, clustertest.Options{Shards: 1}), t.TempDir()+"/backup"
	sendAll(c)
	succeed(t, c, "admin", "retention", "1d", "--yes")
	succeed(t, c, "admin", "retention", "off") // The horizon stays, and stands still.
	c.Nodes[0].Stop()
	succeed(t, c, "admin", "delete", "absent", "--from", "1d", "--yes", "--forget-query")
	c.WaitFor("one delete, which the stopped node owes", func(s *api.Cluster) bool {
		return s.Deletions != nil && s.Deletions.Count == 1 && !s.Deletions.Erased
	})
	c.Nodes[0].Start()
	deleteSecret(t, c)
	expectRest(t, c)
	succeed(t, c, "backup", backup)
	succeed(t, c, "restore", "--check", backup)
}

func TestADeleteThatSaysTwoThingsDeletesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	sendAll(c)
	for _, request := range [][2]string{
		{"delete", `{"query":"` + secret + `","from":"1d","query":"*","confirm":true}`},
		{"delete", `{"query":"*","from":"1d","confirm":false,"Confirm":true}`},
		{"delete?to=2h", `{"query":"*","from":"1d","confirm":true}`},
	} {
		reply, err := http.Post(c.URL()+"/api/v1/admin/"+request[0], "application/json", strings.NewReader(request[1]))
		if err != nil {
			t.Fatal(err)
		}
		if reply.Body.Close() != nil || reply.StatusCode != http.StatusBadRequest {
			t.Errorf("%s got %s", request, reply.Status)
		}
	}
	if count := succeed(t, c, "count", "*", "--from", "1d"); count != "80\n" {
		t.Errorf("%s lines are left", count)
	}
}
