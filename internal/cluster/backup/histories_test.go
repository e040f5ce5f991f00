package backup_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

var (
	histories    = flag.Uint64("histories", 2, "how many random histories of deletes and restores to run")
	firstHistory = flag.Uint64("first-history", 1, "the seed of the first")
)

var secrets = []string{"pin1111", "pin2222", "pin3333", "pin4444"}

// history is a real cluster beside a plain filter. A line is known by its message.
type history struct {
	t       *testing.T
	random  *rand.Rand
	cluster *clustertest.Cluster
	// alive has the secret of each line that no delete has matched since it was sent. owed are those that must be in the cluster.
	alive, owed map[string]string
	backups     []historyBackup
	sent        int
}

type historyBackup struct {
	dir  string
	owed map[string]string
}

func (h *history) send() {
	var body []byte
	for _, secret := range secrets {
		h.sent++
		message := fmt.Sprint("line ", h.sent)
		field := []string{`"pin":%q`, `%q:""`}[h.random.IntN(2)]
		body = fmt.Appendf(body, `{"time":%q,"message":%q,`+field+"}\n", epoch.Format(time.RFC3339), message, secret)
		h.alive[message], h.owed[message] = secret, secret
	}
	h.cluster.Ingest(client.IngestRequest{Body: body, Key: fmt.Sprint(h.sent)})
}

func (h *history) backUp() {
	h.send()
	b := historyBackup{h.t.TempDir(), maps.Clone(h.owed)}
	run(h.t, h.cluster, 0, "Backed up", "backup", b.dir)
	h.backups = append(h.backups, b)
}

func (h *history) delete() {
	deleted := secrets[h.random.IntN(len(secrets))]
	deleteSoon(h.t, h.cluster, deleted)
	maps.DeleteFunc(h.alive, func(_, secret string) bool { return secret == deleted })
}

func (h *history) expire() {
	time.Sleep(1100 * time.Millisecond)
	for _, retention := range []string{"1s", "off"} {
		run(h.t, h.cluster, 0, "", "admin", "retention", retention, "--yes")
	}
	clear(h.owed)
}

func (h *history) loseDisks() {
	loseEveryDisk(h.t, h.cluster)
	acknowledgeSoon(h.t, h.cluster)
	clear(h.owed)
}

func (h *history) restore(backups ...historyBackup) {
	args := []string{"restore", "--yes"}
	for _, b := range backups {
		args = append(args, b.dir)
		maps.Copy(h.owed, b.owed)
	}
	run(h.t, h.cluster, 0, "Restored", args...)
	acknowledgeSoon(h.t, h.cluster)
}

func (h *history) restoreAny() { h.restore(h.backups[h.random.IntN(len(h.backups))]) }

// rebuild replaces the cluster with one that has only its last backup.
func (h *history) rebuild() {
	h.backUp()
	h.cluster.Stop()
	h.cluster = clustertest.Start(h.t, clustertest.Options{Nodes: 3, Shards: 1})
	h.restore(h.backups[len(h.backups)-1])
}

func (h *history) check(steps []string) {
	lines, _ := everything(h.t, h.cluster)
	shown := map[string]bool{}
	for _, l := range lines {
		if h.alive[l.Message] == "" || shown[l.Message] {
			h.t.Fatalf("after %s: %+v is deleted, or repeated", strings.Join(steps, ", "), l)
		}
		shown[l.Message] = true
	}
	for message := range h.owed {
		if h.alive[message] != "" && !shown[message] {
			h.t.Fatalf("after %s: %s is missing", strings.Join(steps, ", "), message)
		}
	}
}

func TestDeletesLossesExpiryAndRestoresInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), alive: map[string]string{}, owed: map[string]string{}}
			h.cluster = clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1})
			actions := map[string]func(){"back up": h.backUp, "delete": h.delete, "expire": h.expire, "lose": h.loseDisks, "restore": h.restoreAny, "rebuild": h.rebuild}
			steps := []string{"back up", "delete", "delete", "delete", "expire", "expire", "lose", "restore", "restore", "rebuild"}
			h.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
			steps = slices.Insert(steps, 0, "back up")
			for i, step := range steps {
				actions[step]()
				h.check(steps[:i+1])
			}
			h.restore(h.backups...)
			h.check(append(steps, "restore all"))
		})
	}
}
