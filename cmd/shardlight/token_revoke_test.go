package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestRevokingAMistypedIDFailsAwayFromTheCredentials(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if _, err := creds.Create(dir, []string{"localhost"}); err != nil {
		t.Fatal(err)
	}
	token, err := os.ReadFile(filepath.Join(dir, creds.AdminTokenFile))
	if err != nil {
		t.Fatal(err)
	}
	id := strings.Split(string(token), ".")[2]
	mistyped := "a" + id[1:]
	if mistyped == id {
		mistyped = "b" + id[1:]
	}
	revoked := make(chan string, 2)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request api.AdminRequest
		if json.NewDecoder(r.Body).Decode(&request) == nil {
			revoked <- request.ID
		}
		_ = json.NewEncoder(w).Encode(api.AdminReply{Message: "refused"})
	}))
	defer gateway.Close()
	for given, want := range map[string]int{id: 0, mistyped: 1} {
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "token", "revoke", given, "--url", gateway.URL)
		said, _ := cmd.CombinedOutput()
		if code := cmd.ProcessState.ExitCode(); code != want || len(revoked) != 1 || <-revoked != given {
			t.Errorf("given %s for %s, it said %q, and exited %d", given, id, said, code)
		}
	}
}
