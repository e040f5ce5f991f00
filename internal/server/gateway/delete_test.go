package gateway_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/residue"
)

// leaked is in the messages of some lines, and in the name and value of a field of others.
const leaked = "hunter2xyzzy"

// leakyRequest has 100 lines, of which 4 have the secret.
func leakyRequest(key string, at time.Time) client.IngestRequest {
	var body bytes.Buffer
	for i := range 100 {
		message, more := fmt.Sprintf("order %d of %s was paid", i, key), ""
		switch i % 50 {
		case 7:
			message = "login with password " + leaked
		case 9:
			more = fmt.Sprintf(`,"pw_%s":"%[1]s"`, leaked)
		}
		fmt.Fprintf(&body, `{"time":%q,"message":%q,"host":"web-%d"%s}`+"\n", at.Add(time.Duration(i)).Format(time.RFC3339Nano), message, i%3, more)
	}
	return client.IngestRequest{Body: body.Bytes(), Key: key}
}

func (s *secured) save(request client.IngestRequest) {
	c, err := client.New(client.Config{URLs: []string{"https://" + s.addr(httpPort)}, Token: s.token("ingest"), CAFile: filepath.Join(s.dir, creds.PublicCAFile)})
	if err != nil {
		s.t.Fatal(err)
	}
	defer c.Close()
	clustertest.Eventually(s.t, "lines to be saved", func() error {
		_, err := c.Ingest(s.t.Context(), request)
		return err
	})
}

// patiently runs a command until it succeeds, since a cluster on a busy machine may refuse it.
func (s *secured) patiently(args ...string) (output string) {
	s.t.Helper()
	clustertest.Eventually(s.t, args[0], func() error {
		r := s.run(args...)
		output = r.Stdout
		if r.Code != 0 {
			return errors.New(r.Stderr)
		}
		return nil
	})
	return output
}

func (s *secured) expect(want string, args ...string) {
	s.t.Helper()
	if got := s.patiently(args...); !strings.Contains(got, want) {
		s.t.Fatalf("%q printed %q, want %q in it", args, got, want)
	}
}

// expectHidden asks in ways that do not spell the secret, which the audit would then have.
func (s *secured) expectHidden(lines int) {
	s.t.Helper()
	s.expect(fmt.Sprint(lines, "\n"), "count", "*", "--from", "1d")
	for _, args := range [][]string{
		{"search", "*", "-o", "json"}, {"search", "password"}, {"fields"}, {"patterns", "*"},
		{"count", "*", "--by", "message"}, {"search", "* | stats count() by message | top 3"},
	} {
		if got := s.patiently(append(args, "--from", "1d")...); strings.Contains(got, leaked) || strings.Contains(got, `"message":""`) {
			s.t.Fatalf("%q shows a deleted line:\n%.2000s", args, got)
		}
	}
}

func (s *secured) awaitErased() {
	s.t.Helper()
	clustertest.Eventually(s.t, "the lines to leave the disks", func() error {
		if r := s.run("status"); !strings.Contains(r.Stdout, "erased from every disk") || !strings.Contains(r.Stdout, "3 of 3 nodes up") {
			return errors.New(r.Stdout + r.Stderr)
		}
		return nil
	})
}

// holders names the files of the members that have the secret, their logs included.
func (s *secured) holders(members ...*clustertest.Member) (found []string) {
	s.t.Helper()
	for _, m := range members {
		// A log that is being written can look damaged for a moment.
		clustertest.Eventually(s.t, "the files of "+m.Name+" to be read", func() error {
			files, err := residue.Under(m.Dir, leaked)
			found = append(found, files...)
			return err
		})
		if strings.Contains(m.Output(), leaked) {
			found = append(found, "the log of "+m.Name)
		}
	}
	return found
}

func TestALeakedSecretIsDeletedForGood(t *testing.T) {
	t.Parallel()
	s, began, backups := startSecured(t), time.Now().Add(-time.Hour), t.TempDir()
	node := s.members[slices.IndexFunc(s.members, func(m *clustertest.Member) bool { return m.Name == "n1" })]
	for i := range 6 {
		s.save(leakyRequest(fmt.Sprint("key-", i), began))
	}
	s.patiently("backup", backups+"/before")

	remove := []string{"admin", "delete", leaked, "--from", "1d", "--to", "now"}
	preview := s.patiently(remove...)
	if !strings.HasPrefix(preview, "24 lines match") || strings.Count(preview, "web-") != 5 || !strings.Contains(preview, "--yes") {
		t.Fatalf("the dry run printed:\n%s", preview)
	}
	s.expect("600\n", "count", "*", "--from", "1d")
	if status := s.status(httpPort, "POST /api/v1/admin/delete", s.token("search")); status != http.StatusForbidden {
		t.Errorf("a search token got %d", status)
	}

	// One node is down for the delete, and has a damaged file.
	node.Stop()
	log, err := os.ReadFile(filepath.Join(node.Dir, "shards/0/log"))
	if err = errors.Join(err, os.WriteFile(filepath.Join(node.Dir, "shards/0/log.damaged"), log, 0o600)); err != nil {
		t.Fatal(err)
	}
	rollBack := node.Snapshot()
	if len(s.holders(node)) == 0 {
		t.Fatal("the secret cannot be found even before the delete")
	}
	s.patiently(append(remove, "--yes")...)
	s.expectHidden(576)
	s.expect("Deleted:   24 lines", "status")
	s.expect("may still be on the disks of", "status")
	// Each request has 96 lines left. On a busy machine one may lie on a stand-in too.
	var backedUp int
	if _, err := fmt.Sscanf(s.patiently("backup", backups+"/after"), "Backed up %d lines", &backedUp); err != nil || backedUp < 576 || backedUp%96 != 0 {
		t.Errorf("a new backup has %d lines: %v", backedUp, err)
	}
	if found, err := residue.Under(backups+"/after", leaked); len(found) > 0 || err != nil {
		t.Fatalf("a new backup has the secret in %v: %v", found, err)
	}
	node.Start()
	s.awaitErased()
	if found := s.holders(s.members...); len(found) > 0 {
		t.Fatalf("status says erased, and the secret is in %v", found)
	}

	// Nothing brings the lines back: not an old disk, a retry or an older backup.
	node.Stop()
	rollBack()
	node.Start()
	s.expectHidden(576)
	s.awaitHealthy()
	s.save(leakyRequest("key-0", began))
	s.expectHidden(576)
	if err := os.WriteFile(backups+"/settings.yaml", []byte("datasets: {restored: {}}"), 0o600); err != nil {
		t.Fatal(err)
	}
	s.patiently("admin", "apply", backups+"/settings.yaml", "--yes")
	s.patiently("restore", backups+"/before", "--into", "restored", "--yes")
	s.expectHidden(2 * 576)
	clustertest.Eventually(t, "the old disk to be erased", func() error {
		if found := s.holders(s.members...); len(found) > 0 {
			return fmt.Errorf("the secret is in %v", found)
		}
		return nil
	})
	s.awaitErased()

	s.save(leakyRequest("later", began))
	s.expect("4 lines match", remove...)
	audit := s.members[len(s.members)-1].Output()
	if !strings.Contains(audit, "confirm=true&matched=24&id=") || strings.Contains(audit, leaked) {
		t.Errorf("the gateway's log:\n%s", audit)
	}
}

func TestOnlyAnAdministratorListsTheDeletes(t *testing.T) {
	t.Parallel()
	const route = "GET /api/v1/admin/deletes"
	s := startSecured(t)
	flag, token := s.tokenFile("dpo", "--scope", "admin")
	s.patiently("admin", "delete", leaked, "--yes", flag)
	if got := s.patiently("admin", "deletes"); !strings.Contains(got, "dpo") || strings.Contains(got, leaked) {
		t.Errorf("the list is:\n%s", got)
	}
	for _, scope := range []string{"search", "ingest", "metrics", "proxy"} {
		if status := s.status(httpPort, route, s.token(scope)); status != http.StatusForbidden {
			t.Errorf("a token for %s got %d", scope, status)
		}
	}
	s.patiently("token", "revoke", s.dir, "dpo")
	for _, token := range []string{"", token} {
		if status := s.status(httpPort, route, token); status != http.StatusUnauthorized {
			t.Errorf("a missing or revoked token got %d", status)
		}
	}
}

func TestAListOfValuesSaysWhichMayHaveMissedTheirLines(t *testing.T) {
	t.Parallel()
	s, file := startSecured(t), filepath.Join(t.TempDir(), "values")
	s.save(leakyRequest("key", time.Now().Add(-time.Hour)))
	if err := os.WriteFile(file, []byte("web-0\n\"web-1\"\n\""+leaked+", too\"\nweb-2\u200b\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	clustertest.Eventually(t, "a dry run with hints", func() error {
		r := s.run("admin", "delete", "--field", "host", "--values-file", file)
		if !strings.HasPrefix(r.Stdout, "34 lines") || !strings.Contains(r.Stderr, "in quotes: 2.") || !strings.Contains(r.Stderr, "character: 1.") || strings.Contains(r.Stderr, leaked) {
			return fmt.Errorf("it gives %+v", r)
		}
		return nil
	})
}
