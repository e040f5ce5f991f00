package control

import (
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestDecide(t *testing.T) {
	named := func(name string) msg.ControlMember { return msg.ControlMember{Name: name, Address: name, Nonce: name} }
	holder := func(name string) msg.Standing { return msg.Standing{ControlMember: named(name)} }
	empty := func(name string) msg.Standing { return msg.Standing{ControlMember: named(name), Empty: true} }
	leader := msg.Standing{ControlMember: named("b"), Leading: true}
	founder := msg.Standing{ControlMember: named("a"), Founding: msg.Founding{Members: []msg.ControlMember{named("a"), named("b"), named("c")}}}
	restarted := empty("c")
	restarted.Nonce = "another"

	check := func(name string, want entry, total int, self msg.Standing, others ...msg.Standing) {
		t.Helper()
		if got := decide(self, others, total); got.entry != want {
			t.Errorf("%s: got %+v, want %d", name, got, want)
		}
	}
	check("first start", found, 3, empty("a"), empty("b"), empty("c"))
	check("only the first address founds", wait, 3, empty("b"), empty("a"), empty("c"))
	check("invited", found, 3, empty("c"), founder)
	check("an invitation does not outlive a restart", wait, 3, restarted, founder, holder("b"))
	check("a founder waits for those invited", resume, 3, founder, empty("b"), empty("c"))
	check("wiped and alone", wait, 3, empty("a"))
	check("two wiped, the third away", wait, 3, empty("a"), empty("b"))
	check("two wiped, all present", found, 3, holder("a"), empty("b"), empty("c"))
	check("one wiped, no leader yet", wait, 3, empty("a"), holder("b"), holder("c"))
	check("wiped beside a quorum", rejoin, 3, empty("a"), leader)
	check("a disk that may be old, beside a quorum", rejoin, 3, holder("a"), leader, holder("c"))
	check("a disk that may be old, cut off", wait, 3, holder("a"))
	check("a disk that may be old, beside a leader in doubt", wait, 3, holder("a"), msg.Standing{ControlMember: named("b"), Claims: true})
	check("all restarted", resume, 3, holder("a"), holder("b"))
	check("two of five wiped", wait, 5, empty("a"), empty("b"), holder("c"), holder("d"), holder("e"))
	check("a lone member", resume, 1, holder("a"))
}

func TestDoomed(t *testing.T) {
	runs := func(url string, id uint64) msg.Standing {
		return msg.Standing{ControlMember: msg.ControlMember{PeerURL: url}, EtcdID: id}
	}
	wiped := msg.Standing{ControlMember: msg.ControlMember{PeerURL: "b"}, Empty: true}
	two, three := map[uint64]string{1: "a", 2: "b"}, map[uint64]string{1: "a", 2: "b", 3: "c"}
	check := func(name string, want bool, voters map[uint64]string, members ...msg.Standing) {
		t.Helper()
		if doomed(voters, members) != want {
			t.Errorf("%s: want %v", name, want)
		}
	}
	check("one of three wiped", false, three, runs("a", 1), wiped, runs("c", 3))
	check("one wiped, and one a learner", true, two, runs("a", 1), wiped, runs("c", 3))
	check("one wiped, and one from an earlier etcd", true, three, runs("a", 1), wiped, runs("c", 9))
	check("one wiped, and one yet to start", false, three, runs("a", 1), wiped, runs("c", 0))
	check("nobody known", false, two)
}
