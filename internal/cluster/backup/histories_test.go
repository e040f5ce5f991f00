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

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

var (
	histories    = flag.Uint64("histories", 2, "how many random histories of deletes and restores to run")
	firstHistory = flag.Uint64("first-history", 1, "the seed of the first")
)

var secrets = []string{"pin1111", "pin2222", "pin3333", "pin4444"}

// history is a real cluster beside a plain filter. A line is known by its message, and a copy of it by its dataset too.
type history struct {
	t       *testing.T
	random  *rand.Rand
	cluster *clustertest.Cluster
	// alive has the secret of each line that no delete has matched since it was sent. owed are those that must be in the cluster.
	alive   map[string]string
	owed    map[lineCopy]bool
	backups []historyBackup
	sent    int
	// datasets are those that backups have been restored into.
	datasets []string
}

type historyBackup struct {
	dir  string
	owed map[lineCopy]bool
}

// lineCopy has the datasets that a line has been in, the latest first.
type lineCopy struct{ message, datasets string }

func (h *history) send() {
	var body []byte
	for _, secret := range secrets {
		h.sent++
		message := fmt.Sprint("line ", h.sent)
		field := []string{`"pin":%q`, `%q:""`}[h.random.IntN(2)]
		body = fmt.Appendf(body, `{"time":%q,"message":%q,`+field+"}\n", epoch.Format(time.RFC3339), message, secret)
		h.alive[message], h.owed[lineCopy{message, "default"}] = secret, true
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
	run(h.t, h.cluster, 0, "", "admin", "retention", "1s", "--yes")
	clustertest.Eventually(h.t, "the lines to expire", func() error {
		if r := h.cluster.Run(countIn("default", "*")...); r.Stdout != "0\n" {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	run(h.t, h.cluster, 0, "", "admin", "retention", "off")
	deleteSoon(h.t, h.cluster, "absent", "--forget-query") // which hides them on every replica
	maps.DeleteFunc(h.owed, func(l lineCopy, _ bool) bool { return l.datasets == "default" })
}

func (h *history) loseDisks() {
	loseEveryDisk(h.t, h.cluster)
	acknowledgeSoon(h.t, h.cluster)
	clear(h.owed)
}

func (h *history) restore(backups ...historyBackup) {
	into := fmt.Sprint("restored", len(h.datasets))
	h.datasets = append(h.datasets, into)
	h.cluster.SetDatasets(h.datasets...)
	args := []string{"restore", "--yes", "--into", into}
	for _, b := range backups {
		args = append(args, b.dir)
		for l := range b.owed {
			h.owed[lineCopy{l.message, into + " " + l.datasets}] = true
		}
	}
	run(h.t, h.cluster, 0, "Restored", args...)
}

func (h *history) restoreAny() { h.restore(h.backups[h.random.IntN(len(h.backups))]) }

// rebuild replaces the cluster with one that has only its last backup.
func (h *history) rebuild() {
	h.backUp()
	h.cluster.Stop()
	h.cluster = clustertest.Start(h.t, clustertest.Options{Nodes: 3, Shards: 1})
	h.cluster.SetDatasets(append(h.datasets, "unused")...)
	run(h.t, h.cluster, 0, "Restored", "restore", "--yes", h.backups[len(h.backups)-1].dir)
}

func (h *history) check(steps []string) {
	lines, summary := everything(h.t, h.cluster)
	want, got := map[string]int{}, map[string]int{}
	for _, l := range lines {
		got[l.Message+" in "+l.Dataset]++
	}
	for l := range h.owed {
		if h.alive[l.message] != "" {
			want[l.message+" in "+strings.Fields(l.datasets)[0]]++
		}
	}
	if diff := cmp.Diff(want, got); diff != "" || summary.Status != api.Complete {
		h.t.Fatalf("after %s, the answer is %s: %s", strings.Join(steps, ", "), summary.Status, diff)
	}
}

func TestDeletesLossesExpiryAndRestoresInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), alive: map[string]string{}, owed: map[lineCopy]bool{}}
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
