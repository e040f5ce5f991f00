package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// Apart describes a run of two clusters, with a long link between them. RoundTrip is that link's, and Nodes is each cluster's.
type Apart struct {
	Config
	History time.Duration
	// Pause comes before each timed job that crosses the link. TCP starts slowly again after one.
	Pause      time.Duration
	Congestion string
	Jobs       int
}

// way is one way to ask a job.
type way struct {
	name    string
	gateway gateway
	cluster string
	// took and bytes, on the link, are of the jobs that were asked this way first, and so met no warm cache.
	took  []time.Duration
	bytes []int64
}

// RunApart times the main job on each of two clusters alone, and on both together. It needs a process that was started with rig.Isolation.
// It fails unless each answer of both is the sum of the two.
func RunApart(ctx context.Context, a Apart, out io.Writer) error {
	const ethernet = 1500 // With larger packets, TCP's first window would hold any reply.
	near, err := rig.Start(rig.Config{
		Program: a.Shardlight, Dir: a.Dir, Nodes: a.Nodes, Shards: a.Nodes, Zones: 3, ReplaceAfter: 30 * time.Second, Isolated: true, MTU: ethernet, Congestion: a.Congestion,
	})
	if err != nil {
		return err
	}
	defer near.Close()
	far, err := near.StartNeighbour()
	if err != nil {
		return err
	}
	fmt.Fprintln(out, "seed", a.Seed)
	epoch := time.Now().Truncate(time.Second)
	eu, euErr := a.fill(ctx, near, a.Seed, epoch, out)
	us, usErr := a.fill(ctx, far, a.Seed+1, epoch, out)
	if err := errors.Join(euErr, usErr); err != nil {
		return err
	}
	link, settings := near.Join("eu", "us", far, a.RoundTrip)
	file := filepath.Join(a.Dir, "settings.yaml")
	if err := os.WriteFile(file, []byte(settings), 0o600); err != nil {
		return err
	}
	if _, err := near.Command(ctx, nil, "admin", "apply", file, "--yes"); err != nil {
		return err
	}
	sleep.For(ctx, 15*time.Second) // for the backfill's last merges

	ways := []*way{{name: "eu alone", gateway: eu}, {name: "us alone", gateway: us}, {name: "both", gateway: eu, cluster: "*"}}
	queries := gen.New(gen.Config{Seed: a.Seed + 1, Rate: float64(a.Nodes * a.ShardRate)}).Queries(a.Seed)
	for job := range a.Jobs {
		from := epoch.Add(-a.History)
		form := pageForm(queries.Next(from, epoch).Filter.String(), from, epoch)
		answers := make([][]byte, len(ways))
		for turn := range ways {
			i := (job + turn) % len(ways)
			if turn == 0 && ways[i].cluster != "" {
				sleep.For(ctx, a.Pause)
			}
			began, before := time.Now(), link.Bytes()
			answers[i], err = ways[i].gateway.overview(ctx, form, ways[i].cluster)
			if err != nil {
				return err
			}
			if turn == 0 {
				ways[i].took, ways[i].bytes = append(ways[i].took, time.Since(began)), append(ways[i].bytes, link.Bytes()-before)
			}
		}
		if err := checkSum(answers[0], answers[1], answers[2]); err != nil {
			return fmt.Errorf("%s: %w", form.Get("q"), err)
		}
	}
	for _, w := range ways {
		fmt.Fprintf(out, "%-8s  %d jobs  time %s  bytes on the link %s\n", w.name, len(w.took), spread(w.took), spread(w.bytes))
	}
	return nil
}

func (a Apart) fill(ctx context.Context, cluster *rig.Cluster, seed uint64, epoch time.Time, out io.Writer) (gateway, error) {
	access, err := cluster.Access()
	if err != nil {
		return gateway{}, err
	}
	r := &run{Config: a.Config, cluster: cluster, out: out}
	r.client, err = client.New(access)
	if err != nil {
		return gateway{}, err
	}
	if err := r.awaitHealth(ctx); err != nil {
		return gateway{}, err
	}
	g, err := newGateway(access)
	if err != nil {
		return g, err
	}
	return g, r.load(ctx, out, "backfill", cluster.AccessFlags(), flags(
		"out", filepath.Join(a.Dir, "records"), "seed", seed, "epoch", epoch.Unix(), "rate", a.Nodes*a.ShardRate, "history", a.History, "compress", true))
}

func spread[T int64 | time.Duration](values []T) string {
	slices.Sort(values)
	at := func(percent int) T { return values[(len(values)-1)*percent/100] }
	return fmt.Sprintf("p50 %v, p90 %v, p99 %v, worst %v", at(50), at(90), at(99), at(100))
}
