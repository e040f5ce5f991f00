package shardmap

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// A restore's write may land at any time until some restore of its backup has finished. No other cluster's backup may be written meanwhile.
func TestAnOlderClusterNeverHasWritesOfTwoClustersBackupsOnTheirWay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &Map{Cluster: "a", Shards: make([]Shard, 2)}
		all := []Backup{{"a", 1}, {"a", 2}, {"b", 3}, {"b", 4}}
		type command struct{ backups, left []Backup }
		var running []*command
		unfinished := map[Backup]bool{}
		for range 60 {
			at := rapid.IntRange(0, len(running)).Draw(t, "command")
			if at == len(running) {
				backups := rapid.SliceOfNDistinct(rapid.SampledFrom(all), 1, 3, rapid.ID).Draw(t, "backups")
				lock, err := m.LockRestores(backups, false)
				if err == nil {
					m.Restoring, running = lock, append(running, &command{backups, backups})
					for _, b := range backups {
						if _, begun := unfinished[b]; !begun {
							unfinished[b] = true
						}
					}
				} else if len(running) == 0 {
					t.Fatalf("every restore has finished, and %v is refused: %v", backups, err)
				}
			} else if c := running[at]; len(c.left) > 0 {
				unfinished[c.left[0]], c.left = false, c.left[1:]
			} else {
				m.Restoring, running = m.UnlockRestores(c.backups), slices.Delete(running, at, at+1)
			}
			writing := map[string]bool{}
			for _, c := range running {
				if len(c.left) > 0 && unfinished[c.left[0]] {
					writing[c.left[0].Cluster] = true
				}
			}
			var stored Map
			err := pb.Decode(pb.Append(nil, m), &stored)
			if len(writing) > 1 || err != nil || !slices.Equal(stored.Restoring, m.Restoring) {
				t.Fatalf("backups of %v are being written under the lock %v, which is stored as %v: %v", writing, m.Restoring, stored.Restoring, err)
			}
		}
	})
}

func TestAnOlderClusterRefusesABackupThatMayHaveItsLostLines(t *testing.T) {
	ours, successor, predecessor := Backup{"ours", 20}, Backup{"other", 20}, Backup{"other", 5}
	m := &Map{Cluster: "ours", Created: 10, Shards: make([]Shard, 2)}
	f := func(b Backup, force bool, want error) {
		t.Helper()
		if _, err := m.LockRestores([]Backup{b}, force); !errors.Is(err, want) {
			t.Errorf("%v: got %v, want %v", b, err, want)
		}
	}
	m.Shards[0] = m.Shards[0].Question(Doubt{Until: 15, Reason: RestoreReason})
	f(successor, false, nil)
	m.Shards[1], _ = m.Shards[1].Accept([]NodeID{1}, Doubt{Until: 15, Reason: "lost"})
	f(successor, false, errLostDisks)
	f(successor, true, nil)
	f(ours, false, nil)
	f(predecessor, false, nil)
	m.HomesFromIDs = true
	f(successor, false, nil)
}
