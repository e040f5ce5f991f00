package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/rig"
	"github.com/shardlight/shardlight/tools/fault/script"
	"github.com/shardlight/shardlight/tools/fault/traffic"
)

// round is the life of one cluster. It runs in a process of its own, which is
// how it gets its namespaces.
type round struct {
	rig.Config
	Seed   uint64
	Faults []string
	Scenes int
	InTurn bool
	Rates  traffic.Rates
	// SmallSegments means that the program was built with rig.SmallSegments.
	SmallSegments bool
}

func newRoundCommand() *cobra.Command {
	return &cobra.Command{
		Use: "round JSON", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var r round
			if err := json.Unmarshal([]byte(args[0]), &r); err != nil {
				return err
			}
			return r.play(cmd.Context())
		},
	}
}

// shape draws the cluster's size, unless that is given, and its settings.
func (r *round) shape() {
	random := rand.New(rand.NewPCG(r.Seed, 1))
	if nodes := []int{3, 4, 5, 6, 7}[random.IntN(5)]; r.Nodes == 0 {
		r.Nodes = nodes
	}
	r.Shards, r.Zones = cmp.Or(r.Shards, r.Nodes+random.IntN(3)), 3
	// With the short wait, many faults last into their node's replacement.
	r.ReplaceAfter = []time.Duration{30 * time.Second, 3 * time.Second}[random.IntN(2)]
}

// play leaves a record in the round's directory. A broken promise is no error
// here: the record shows it.
func (r *round) play(ctx context.Context) error {
	scenes, err := script.Scenes(r.Faults)
	if err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(r.Dir, "faults.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "%+v\n", *r)
	cluster, err := rig.Start(r.Config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	t, err := r.connect(ctx, cluster)
	if err != nil {
		return err
	}

	err = script.Play(ctx, cluster, t, r.Rates, script.Programme{Scenes: scenes, Count: r.Scenes, InTurn: r.InTurn}, log)
	patience := time.Minute
	if errors.Is(err, script.ErrStuck) {
		patience = 0
	}
	readCtx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = t.ReadBack(readCtx) // the record shows whether it was complete
	if errors.Is(err, script.ErrStuck) {
		err = nil
	}
	return errors.Join(err, t.Close())
}

// connect waits for the cluster to form.
func (r *round) connect(ctx context.Context, cluster *rig.Cluster) (*traffic.Traffic, error) {
	access, err := cluster.Access()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for {
		t, err := traffic.Open(ctx, access, r.Dir, r.Seed, true)
		if err == nil || !sleep.For(ctx, 100*time.Millisecond) {
			return t, err
		}
		if len(cluster.Crashes) > 0 {
			return nil, errors.New(<-cluster.Crashes)
		}
	}
}
