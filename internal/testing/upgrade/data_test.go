//go:build external

package upgrade

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

var history = flag.Duration("history", 45*time.Second, "how much of each shape the old release stores, at 2,000 lines a second")

// contents is the number of a cluster's lines, and a hash of all their IDs, times, messages and fields in order.
type contents struct {
	lines int
	hash  uint64
}

func TestOldDataAndBackupsOpenWhole(t *testing.T) { forEach(t, releases, openDataAndBackups) }

func openDataAndBackups(t *testing.T, old string) {
	backup := filepath.Join(t.TempDir(), "backup")
	c := clustertest.Start(t, clustertest.Options{Shards: 1, Program: old})
	sent := fill(t, c)
	want := read(t, c)
	if want.lines != sent {
		t.Fatalf("the old release has %d of %d lines", want.lines, sent)
	}
	run(t, c, "backup", backup)
	c.Stop()

	c.Up.Argv[0] = clustertest.Binary(t)
	check := func(when string, c *clustertest.Cluster) {
		t.Helper()
		start, before := time.Now(), unconverted(c.Status())
		if got := read(t, c); got != want {
			t.Fatalf("%s the cluster holds %+v, and not %+v", when, got, want)
		}
		t.Logf("%s: %d lines in %v, while the lines to convert went from %d to %d", when, want.lines, time.Since(start), before, unconverted(c.Status()))
	}
	t.Logf("the old release left %d segments to convert", countOldSegments(t, c.Dir))
	c.Reopen()

	// One node crashes in the middle, and another loses its disk and copies what its peers have then.
	c.Nodes[0].Kill()
	c.Nodes[0].Start()
	c.WaitHealthy()
	c.Nodes[1].Kill()
	c.Nodes[1].Wipe()
	c.Nodes[1].Start()
	check("during the conversion", c)
	c.WaitHealthy()
	for _, node := range c.Nodes {
		clustertest.Eventually(t, node.Name+" to convert its segments", func() error {
			if left, listed := node.Metrics()["shardlight_store_unconverted_lines"]; left > 0 || !listed {
				return fmt.Errorf("%.0f lines are left", left)
			}
			return nil
		})
	}
	for _, node := range c.Nodes {
		c.WaitHealthy()
		t.Logf("%s has rewritten %.0f of its %.0f bytes", node.Name, node.Metrics()["shardlight_store_merged_bytes_total"], node.Metrics()["shardlight_store_bytes"])
		node.Stop()
		check("after the conversion, without "+node.Name, c)
		node.Start()
	}
	c.Stop()
	if left := countOldSegments(t, c.Dir); left > 0 {
		t.Errorf("%d segments were never converted", left)
	}

	restored := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, restored, "restore", "--yes", backup)
	check("after a restore", restored)
}

// countOldSegments counts a stopped cluster's segments of an earlier format. It fails if there are no segments at all.
func countOldSegments(t *testing.T, dir string) (old int) {
	t.Helper()
	all := 0
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".seg" {
			return err
		}
		file, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		opened, err := segment.Open(bytes.NewReader(file), int64(len(file)))
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		all++
		if opened.Old() {
			old++
		}
		return nil
	})
	if err != nil || all == 0 {
		t.Fatalf("%d segments are readable: %v", all, err)
	}
	return old
}

func unconverted(c *api.Cluster) (lines uint64) {
	for _, n := range c.Nodes {
		lines += n.UnconvertedLines
	}
	return lines
}

// fill sends one shape after another. The real shape is among them only if its logs are at hand.
func fill(t *testing.T, c *clustertest.Cluster) (lines int) {
	end := time.Now().Add(-time.Hour).Truncate(time.Second)
	for _, shape := range gen.WorkloadShapes {
		g, err := gen.Shard(shape)
		if err != nil {
			t.Log(err)
			continue
		}
		for batch := range g.Batches(end, end.Add(*history)) {
			if len(batch.Records) == 0 {
				continue
			}
			request := client.IngestRequest{Body: batch.AppendJSON(nil), Key: rand.Text()}
			clustertest.Eventually(t, "lines to be saved", func() error {
				_, err := c.Client().Ingest(t.Context(), request)
				return err
			})
			lines += len(batch.Records)
		}
		end = end.Add(*history)
	}
	return lines
}

// read exports every line, those from next year too.
func read(t *testing.T, c *clustertest.Cluster) (all contents) {
	t.Helper()
	stream, err := c.Client().Search(t.Context(), client.SearchRequest{
		Query: "*", From: "48h", To: client.Time(time.Now().AddDate(2, 0, 0)), Order: "asc", Timeout: 10 * time.Minute,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	hash := xxh3.New()
	for stream.Next() {
		l, err := stream.Line()
		if err != nil {
			t.Fatal(err)
		}
		fields, _ := json.Marshal(l.Fields)
		fmt.Fprintf(hash, "%s %d %q %s\n", l.ID, l.Time.UnixNano(), l.Message, fields)
		all.lines++
	}
	summary, err := stream.Summary()
	if err != nil {
		t.Fatal(err)
	}
	if len(summary.Missing) > 0 {
		t.Logf("the answer is partial: %+v", summary.Missing)
	}
	all.hash = hash.Sum64()
	return all
}
