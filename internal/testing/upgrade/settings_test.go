//go:build external

package upgrade

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestOldSettingsAreKeptAndTheOldProgramIsShutOut(t *testing.T) {
	forEach(t, releases, keepSettingsAndShutOut)
}

func keepSettingsAndShutOut(t *testing.T, old string) {
	c := clustertest.Start(t, clustertest.Options{Shards: 1, Program: old})
	admin := func(operation string, request map[string]any) error {
		return c.Client().Call(t.Context(), "POST", "/api/v1/admin/"+operation, request, nil)
	}
	hasClusterVersion := c.Status().ClusterVersion != 0
	const revoked = "abcdefghijkl"
	if err := admin("tokens/revoke", map[string]any{"id": revoked}); err != nil {
		t.Fatal(err)
	}
	want := "datasets:\n  default:\n    retention: 30d\nrates: {}\nroles: {}\n"
	if admin("rate", map[string]any{"names": []string{"fleet"}, "rate": "5MB/s"}) == nil { // The first release has no rates.
		want = strings.Replace(want, " {}", "\n  fleet: 5MB/s", 1)
	}
	if err := admin("retention", map[string]any{"retention": "30d", "confirm": true}); err != nil {
		t.Fatal(err)
	}
	c.Stop()

	c.Up.Argv[0] = clustertest.Binary(t)
	c.Reopen()
	c.WaitHealthy()
	run(t, c, "admin", "rate", "other", "off") // which returns once the gateway has control's settings
	var tokens api.RevokedTokens
	if err := c.Client().Call(t.Context(), "GET", "/api/v1/admin/tokens/revoked", nil, &tokens); err != nil || !slices.Equal(tokens.IDs, []string{revoked}) {
		t.Errorf("the revoked tokens are %v, %v", tokens.IDs, err)
	}
	if got := c.Run("admin", "settings"); got.Stdout != want {
		t.Errorf("the settings are %+v, and not:\n%s", got, want)
	}
	c.WaitFor("the cluster version to rise", func(s *api.Cluster) bool { return s.ClusterVersion == int(shardmap.SupportedClusterVersion) })
	refused, refusal := c.Members(), "written by a later release"
	if hasClusterVersion { // Its control learns the version from the quorum, and the others from their own maps.
		refused, refusal = slices.Concat(c.Nodes, c.Gateways), "too old for the cluster"
		m := c.Controls[0]
		m.Stop()
		m.Argv[0] = old
		m.Start()
		m.WaitExit()
		if !strings.Contains(m.Output(), refusal) {
			t.Errorf("the old program, as %s, said:\n%s", m.Name, m.Output())
		}
	}
	c.Stop()

	for _, m := range refused {
		before, logged := fileSums(t, m.Dir), len(m.Output())
		m.Argv[0] = old
		m.Start()
		m.WaitExit()
		if said := m.Output()[logged:]; !strings.Contains(said, refusal) {
			t.Errorf("the old program, as %s, said:\n%s", m.Name, said)
		}
		if after := fileSums(t, m.Dir); !maps.Equal(before, after) {
			t.Errorf("the old program changed the files of %s from %x to %x", m.Name, before, after)
		}
	}
}

// fileSums leaves out the files that hold nothing which is read: the lock, and the room that a node keeps in hand.
func fileSums(t *testing.T, dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == "lock" || strings.Contains(path, "/ballast/") {
			return err
		}
		data, err := os.ReadFile(path)
		sums[path] = sha256.Sum256(data)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return sums
}
