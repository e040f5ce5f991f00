//go:build external

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

type release struct{ name, commit string }

// releases has one entry for each stored format, oldest first.
var releases = []release{
	{"0.1.0", "b2e364680df73618058ca2b3012426c6f5df9fb6"},
	{"0.2.0", "76fe31c5df4abf1a44cee79b3db93ff22fd5d6dc"},
	{"0.3.0", "30189e7e442c6571c5fb11ba0407883bf9c69080"},
	{"0.3.3", "7ca0bd1d596514a612c801c27f73b7df81fe9cd9"},
	{"0.5.0", "3df7d93cc80c58ae73154eefe15e73e841629aa8"},
	{"0.6.0", "a2edfb0d0609a6acadf3bc46aff283a24c91061a"},
}

// rolling are the releases from which an upgrade must roll.
var rolling = releases[3:]

// beforeVolumes is a release that does not fold its deletes.
var beforeVolumes = releases[3]

// beforeReceipts saves no receipts of requests, and beforeFormerIntake keeps nothing in their place.
var beforeReceipts, beforeFormerIntake = releases[3], releases[5]

// belowFloor are the releases from which an upgrade takes a full stop.
var belowFloor = releases[:3]

// withArchives are the releases that can write an archive.
var withArchives = releases[2:]

// forEach runs a test side by side for some releases, and gives it the path of the release's program.
func forEach(t *testing.T, some []release, test func(t *testing.T, old string)) {
	t.Parallel()
	for _, r := range some {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			test(t, clustertest.Release(t, r.commit))
		})
	}
}

func run(t *testing.T, c *clustertest.Cluster, args ...string) {
	t.Helper()
	c.Run(args...).MustSucceed(t, args)
}

func fileWith(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
