package gateway_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestASecretInAFieldsNameIsDeleted(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	body := fmt.Sprintf(`{"time":%[1]d,"message":"form posted","form":{%[2]q:""}}
{"time":%[1]d,"message":"signed in","user_id":7}
{"time":%[1]d,"message":"no such user"}`, time.Now().Unix()-60, leaked)
	s.save(client.IngestRequest{Body: []byte(body), Key: "form"})
	s.expect("1 line matches", "admin", "delete", leaked, "--from", "1h")
	s.patiently("admin", "delete", leaked, "--from", "1h", "--yes")
	s.save(client.IngestRequest{Body: []byte(body), Key: "form"})
	s.awaitCount("*", "2")
	s.awaitErased()
	if found := s.holders(s.members...); len(found) > 0 {
		t.Errorf("the secret is in %v", found)
	}

	// A plain word takes no line for the name of a field, and says so.
	clustertest.Eventually(t, "the delete", func() error {
		if r := s.run("admin", "delete", "user", "--from", "1h", "--yes"); r.Code != 0 || !strings.Contains(r.Stderr, `"user_id"`) {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	s.awaitCount("*", "1")
}

func TestARestoreNeedsTheKeyOfItsDeletes(t *testing.T) {
	t.Parallel()
	first, before, after := startSecured(t), t.TempDir(), t.TempDir()
	first.save(leakyRequest("key", time.Now().Add(-time.Minute)))
	first.patiently("backup", before)
	first.patiently("admin", "delete", leaked, "--from", "1d", "--yes")
	first.patiently("backup", after)
	clustertest.KillAll(first.members)

	keyless := clustertest.Start(t, clustertest.Options{Shards: 1})
	if r := keyless.Run("restore", "--yes", before, after); r.Code != 1 || !strings.Contains(r.Stderr, "nothing was restored") || !strings.Contains(r.Stderr, creds.DeleteKeyFile) {
		t.Fatalf("without the key: %+v", r)
	}
	if r := keyless.Run("count", "*"); r.Code != 0 || r.Stdout != "0\n" {
		t.Fatalf("after the refusal: %+v", r)
	}
	if r := keyless.Run("restore", "--yes", "--forget-query", before, after); r.Code != 0 || !strings.Contains(r.Stdout, "Another 4 lines") || !strings.Contains(r.Stderr, "repeat the delete") {
		t.Fatalf("without the query: %+v", r)
	}
	keyless.Stop()

	second := startSecured(t)
	path := filepath.Join(second.dir, creds.MemberDir, creds.DeleteKeyFile)
	own, err1 := os.ReadFile(path)
	old, err2 := os.ReadFile(filepath.Join(first.dir, creds.MemberDir, creds.DeleteKeyFile))
	if err := errors.Join(err1, err2, os.WriteFile(path, append(own, old...), 0o600)); err != nil {
		t.Fatal(err)
	}
	second.patiently("restore", "--yes", before, after)
	second.expectHidden(96)
}
