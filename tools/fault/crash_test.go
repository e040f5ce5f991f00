package main

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/process"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
	"github.com/shardlight/shardlight/tools/fault/script"
)

func TestACrashIsReportedThoughNoRecoveryFollows(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	r := shortRun(t, 3, 1)
	r.Program, r.BasePort = clustertest.Binary(t), clustertest.Ports(t, rig.Ports)
	r.shape()
	cluster, err := rig.Start(r.Config)
	must(err)
	defer cluster.Close()
	load, err := r.connect(t.Context(), cluster)
	must(err)

	gateway := rig.With(rig.Gateway, cluster.Members)[0]
	must(process.Find(gateway.PID()).Kill()) // The rig does not expect this.
	clustertest.Eventually(t, "the gateway to exit", func() error {
		if gateway.Running() {
			return errors.New("it still runs")
		}
		return nil
	})
	givenUp, cancel := context.WithCancel(t.Context())
	cancel() // This ends the play as a stuck cluster does, but at once.
	if err := script.Play(givenUp, cluster, load, r.Rates, script.Programme{Count: r.Scenes}, io.Discard); !errors.Is(err, context.Canceled) {
		t.Fatalf("the play ended with %v", err)
	}
	must(load.Close())

	h, err := history.Load(r.Dir)
	must(err)
	if !slices.ContainsFunc(h.Spans, func(s history.Span) bool {
		return s.Kind == history.Breach && strings.Contains(s.What, "g0 exited by itself (signal: killed)")
	}) {
		t.Errorf("the record does not tell of the crash: %+v", h.Spans)
	}
}
