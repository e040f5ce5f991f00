package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/cluster/identity"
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

func TestAMemberThatHasMovedIsNotAwaitedAtItsOldAddress(t *testing.T) {
	c, _ := start(t, clustertest.Options{})
	controller := c.WaitFor("control to settle", diagnose.Settled).Controller
	m := c.Controls[slices.IndexFunc(c.Controls, func(m *clustertest.Member) bool { return m.Name != controller })]
	move := strings.NewReplacer(m.Flag("--listen"), clustertest.Address(clustertest.Ports(t, 3)))
	m.Stop()
	for i, arg := range m.Argv {
		m.Argv[i] = move.Replace(arg)
	}
	m.Start()
	c.WaitFor("the member to vote at its new address", diagnose.Settled)
}

func TestAClusterThatHasRunCanBeSecured(t *testing.T) {
	c, _ := start(t, clustertest.Options{})
	dir := t.TempDir() + "/credentials"
	for _, args := range [][]string{{"admin", "retention", "14d", "--yes"}, {"credentials", "create", dir, "--hosts", "127.0.0.1"}} {
		clustertest.Run(t, []string{"SHARDLIGHT_URL=" + c.URL()}, args...).MustSucceed(t, args)
	}
	clustertest.KillAll(c.Members())
	for _, m := range c.Members() {
		m.Argv = append(m.Argv, "--credentials", dir+"/member")
		m.Start()
	}
	run := func(args ...string) string {
		env := []string{"SHARDLIGHT_URL=" + strings.Replace(c.URL(), "http:", "https:", 1), "SHARDLIGHT_CA=" + dir + "/ca.pem", "SHARDLIGHT_TOKEN_FILE=" + dir + "/admin.token"}
		return clustertest.Run(t, env, args...).MustSucceed(t, args)
	}
	run("status", "--wait", "2m")
	run("token", "create", dir, "leaver", "--scope", "search")
	run("token", "revoke", dir, "leaver")
	if settings := run("admin", "settings"); !strings.Contains(settings, "14d") {
		t.Error("the retention is gone:", settings)
	}
}

func TestMembersFollowAControlThatHasBeenReplacedOneByOne(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	port := clustertest.Ports(t, 3*len(c.Controls))
	for i, moved := range c.Controls {
		c.WaitFor("control to settle", diagnose.Settled)
		move := strings.NewReplacer(moved.Flag("--listen"), clustertest.Address(port+3*i))
		moved.Stop()
		for _, m := range c.Controls {
			for k, arg := range m.Argv {
				m.Argv[k] = move.Replace(arg)
			}
		}
		moved.Start()
		for _, m := range slices.Concat(c.Nodes, c.Gateways) {
			clustertest.Eventually(t, m.Name+" to learn the address", func() error {
				if known := identity.ControlAddresses(m.Dir, nil); !slices.Contains(known, moved.Flag("--listen")) {
					return fmt.Errorf("it knows %v", known)
				}
				return nil
			})
		}
		for _, m := range c.Controls {
			if m != moved {
				c.WaitFor("control to settle", diagnose.Settled)
				m.Stop()
				m.Start()
			}
		}
	}
	c.Gateways[0].Stop()
	c.Gateways[0].Start()
	c.WaitFor("the gateway to find control", diagnose.Settled)
	l.check()
}
