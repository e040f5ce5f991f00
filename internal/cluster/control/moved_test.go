package control_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestControlThatHasMovedSaysWhatToDo(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	port := clustertest.Ports(t, 3*len(c.Controls))
	var moves []string
	for i, m := range c.Controls {
		moves = append(moves, m.Flag("--listen"), clustertest.Address(port+3*i))
	}
	move := strings.NewReplacer(moves...)
	clustertest.KillAll(c.Controls)
	for _, m := range c.Members() {
		if !slices.Contains(c.Controls, m) {
			m.Stop()
		}
		for i, arg := range m.Argv {
			m.Argv[i] = move.Replace(arg)
		}
		m.Start()
	}
	for _, m := range c.Controls {
		waitToLog(t, m, "start all control members with empty directories", 1)
	}

	clustertest.KillAll(c.Controls)
	for _, m := range c.Controls {
		m.Wipe()
		m.Start()
	}
	c.WaitFor("control to recover", diagnose.Settled)
	l.check()
}
