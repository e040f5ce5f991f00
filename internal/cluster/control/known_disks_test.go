package control_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestTwoOldDisksCrashNoControlMember(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-two-old-control-disks-crash.md", func(t *testing.T) {
		c := clustertest.Start(t, clustertest.Options{InMemory: true})
		c.WaitFor("control to settle", diagnose.Settled)
		old, newer := c.Controls[:2], c.Controls[2]
		var rollBacks []func()
		for _, m := range old {
			m.Pause()
			rollBacks = append(rollBacks, m.Snapshot())
			m.Resume()
		}
		// change returns once it is made, or a member has crashed.
		change := func(days int) {
			clustertest.Eventually(t, "a change", func() error {
				for _, m := range c.Controls {
					if _, crash, found := strings.Cut(m.Output(), "panic: "); found {
						t.Fatalf("%s has crashed: %.100s", m.Name, crash)
					}
				}
				if r := c.Run("admin", "retention", fmt.Sprint(days, "d"), "--yes"); r.Code != 0 {
					return errors.New(r.Stderr)
				}
				return nil
			})
		}
		for days := range 20 {
			change(30 + days)
		}
		clustertest.KillAll(c.Controls)
		for i, m := range old {
			rollBacks[i]()
			m.Start()
		}
		newer.Start()
		change(60)
		change(61)
	})
}
