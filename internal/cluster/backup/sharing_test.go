package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var quiet = log.New(io.Discard, "", 0)

// emptyCluster is a gateway of four empty shards, which calls before at each request.
func emptyCluster(t *testing.T, before func(w http.ResponseWriter, path string) (answered bool)) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !before(w, strings.TrimPrefix(r.URL.Path, Prefix)) {
			_ = json.NewEncoder(w).Encode(clusterInfo{Cluster: "a", Shards: 4}) // which is also a last page
		}
	}))
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestTwoPartsCannotShareADirectory(t *testing.T) {
	dir := t.TempDir()
	other := emptyCluster(t, func(http.ResponseWriter, string) bool { return false })
	var otherErr error
	c := emptyCluster(t, func(_ http.ResponseWriter, path string) bool {
		if path == "info" { // the first has found the directory empty, and has written nothing
			_, otherErr = Take(t.Context(), other, dir, Options{Part: 2, Parts: 2}, quiet)
		}
		return false
	})
	if _, err := Take(t.Context(), c, dir, Options{Part: 1, Parts: 2}, quiet); err != nil || otherErr == nil {
		t.Errorf("the first part gave %v, and the second %v", err, otherErr)
	}
}

func TestAnotherBackupsFileIsNeverOverlooked(t *testing.T) {
	dir := t.TempDir()
	intrude := func() { _ = os.WriteFile(filepath.Join(dir, "shard-0001.batches"), nil, 0o600) }
	c := emptyCluster(t, func(_ http.ResponseWriter, path string) bool {
		if path == "read" { // as a machine would that does not see the lock
			intrude()
		}
		return false
	})
	if _, err := Take(t.Context(), c, dir, Options{Part: 1, Parts: 2}, quiet); err == nil {
		t.Error("a backup finished beside another's file")
	}

	dir = t.TempDir()
	m, err := Take(t.Context(), emptyCluster(t, func(http.ResponseWriter, string) bool { return false }), dir, Options{Part: 1, Parts: 2}, quiet)
	if err != nil {
		t.Fatal(err)
	}
	intrude()
	if gaps := Cover([]*Manifest{m}).Gaps; len(gaps) != 1 {
		t.Errorf("the gaps are %q", gaps)
	}
}

type fixedMap struct{ shardmap.Source }

func (fixedMap) Current() *shardmap.Map { return new(shardmap.Map) }

func TestReadsBeyondTheLimitTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int32
		read := endpoint(Gateway{Maps: fixedMap{}}, make(chan struct{}, maxRequests), func(context.Context, snapshotPosition) (any, error) {
			if running.Add(1) > maxRequests {
				t.Error("too many requests ran at once")
			}
			time.Sleep(10 * time.Second)
			running.Add(-1)
			return transfer{}, nil
		})
		var readers sync.WaitGroup
		for range 6 * shardsAtOnce {
			readers.Go(func() {
				for range 20 {
					w := httptest.NewRecorder()
					read(w, httptest.NewRequest(http.MethodPost, "/", bytes.NewReader([]byte("{}"))))
					if w.Code != http.StatusOK {
						t.Errorf("a read got %d", w.Code)
					}
				}
			})
		}
		readers.Wait()
	})
}

func TestABusyRefusalRepeatsTheCallAlone(t *testing.T) {
	var calls atomic.Int32
	c := newShardCaller(emptyCluster(t, func(w http.ResponseWriter, _ string) bool {
		busy := calls.Add(1) < 3
		if busy {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		return busy
	}), 0, quiet)
	if err := c.call(t.Context(), "read", struct{}{}, nil); err != nil {
		t.Error(err)
	}
}

func TestARestoreDoesNotWaitForASilentMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		reply, err := firstToAnswer(t.Context(), 1, []shardmap.NodeID{1, 2, 3}, func(ctx context.Context, member shardmap.NodeID) (*msg.Exported, error) {
			if member == 1 && !sleep.For(ctx, nodeTimeout) || member == 2 {
				return nil, io.EOF
			}
			return new(msg.Exported), nil
		})
		if reply == nil || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
