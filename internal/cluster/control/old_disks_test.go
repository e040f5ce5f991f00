package control_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestTwoOldDisksCrashNoControlMember(t *testing.T) {
	t.Parallel()
	for _, third := range []string{"restarts", "pauses"} {
		t.Run("the third "+third, func(t *testing.T) {
			c := clustertest.Start(t, clustertest.Options{InMemory: true})
			c.WaitFor("control to settle", diagnose.Settled)
			old, newer := c.Controls[:2], c.Controls[2]
			var rollBacks []func()
			for _, m := range old {
				m.Pause()
				rollBacks = append(rollBacks, m.Snapshot())
				m.Resume()
			}
			await := func(what string, check func() error) {
				clustertest.Eventually(t, what, func() error {
					for _, m := range c.Controls {
						if _, crash, found := strings.Cut(m.Output(), "panic: "); found {
							t.Fatalf("%s has crashed: %.100s", m.Name, crash)
						}
					}
					return check()
				})
			}
			change := func(days int) {
				await("a change", func() error {
					if r := c.Run("admin", "retention", fmt.Sprint(days, "d"), "--yes"); r.Code != 0 {
						return errors.New(r.Stderr)
					}
					return nil
				})
			}
			for days := range 20 {
				change(30 + days)
			}
			logged := len(newer.Output())
			if third == "pauses" {
				newer.Pause()
			} else {
				newer.Kill()
			}
			clustertest.KillAll(old)
			for i, m := range old {
				rollBacks[i]()
				m.Start()
			}
			if third == "pauses" {
				change(59) // so that an old disk is sure to lead
				newer.Resume()
				await("the third to give up its history", func() error {
					if !strings.Contains(newer.Output()[logged:], "rejoining the control quorum") {
						return errors.New("it has not")
					}
					return nil
				})
			} else {
				newer.Start()
			}
			change(60)
			change(61)
			c.WaitFor("control to settle", diagnose.Settled)
		})
	}
}
