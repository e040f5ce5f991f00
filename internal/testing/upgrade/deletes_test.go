//go:build external

package upgrade

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAnEarlierReleasesDeletesAreFoldedAndStillHold(t *testing.T) {
	t.Parallel()
	const lines = 80
	old, current := clustertest.Release(t, beforeVolumes.commit), clustertest.Binary(t)
	c := clustertest.Start(t, clustertest.Options{Shards: 1, Program: old, InMemory: true})
	request, deleted := client.IngestRequest{Key: "a"}, 0
	for i := range lines {
		request.Body = fmt.Appendf(request.Body, `{"time":%q,"message":"paid","customer":"c%d"}`+"\n", time.Now().Format(time.RFC3339Nano), i)
	}
	c.Ingest(request)
	deleteSome := func(count int) {
		for range count {
			clustertest.Eventually(t, "a delete", func() error {
				_, err := c.Client().Delete(t.Context(), api.DeleteRequest{Query: fmt.Sprint("customer:=c", deleted), From: "1h", Confirm: true}, nil)
				return err
			})
			deleted++
		}
	}
	deleteSome(34)
	for _, m := range slices.Concat(c.Gateways, c.Controls, c.Nodes) {
		m.Stop()
		m.Argv[0] = current
		m.Start()
		if m == c.Gateways[0] || m == c.Nodes[0] { // The members that are left must be able to read these.
			deleteSome(1)
		}
	}
	clustertest.Eventually(t, "the records to be folded", func() error {
		deleteSome(1)
		if files, err := os.ReadDir(filepath.Join(c.Nodes[0].Dir, deletes.Dir)); err != nil || len(files) >= deleted {
			return errors.Join(err, errors.New("they are not"))
		}
		return nil
	})
	c.Ingest(request)
	c.WaitFor("the erasure", func(s *api.Cluster) bool { return s.Deletions != nil && s.Deletions.Erased })
	past, err := c.Client().Deletes(t.Context())
	if r := c.Run("count", "paid"); r.Stdout != fmt.Sprintln(lines-deleted) || len(past) < deleted || err != nil {
		t.Errorf("after %d deletes, %d are listed (%v), and a count gives %+v", deleted, len(past), err, r)
	}
}
