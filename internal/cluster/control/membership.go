package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// statusProbeTimeout is well within the time that a gateway waits for a status.
const statusProbeTimeout = 500 * time.Millisecond

// removedPrefix and an address are a key in etcd while the member that was there is removed for good.
// The others go on listing it in their --control until they are restarted, and must not wait for it.
const removedPrefix = "/shardlight/removed/"

// readmit answers a Rejoin. The member comes back under a new etcd ID, so no
// copy of its old disk can ever vote again.
func (m *Member) readmit(joiner msg.ControlMember) msg.Message {
	founding, err := m.replaceMember(joiner)
	if err != nil {
		return &msg.Error{Text: err.Error()}
	}
	m.metrics.rejoins.Inc()
	return founding
}

func (m *Member) replaceMember(joiner msg.ControlMember) (*msg.Founding, error) {
	urls, err := types.NewURLs([]string{joiner.PeerURL})
	if err != nil {
		return nil, err
	}
	m.reconfiguring.Lock()
	defer m.reconfiguring.Unlock()
	e := m.etcd.Load()
	if e == nil || !e.leading() {
		return nil, errors.New("no longer the leader")
	}
	ctx, cancel := context.WithTimeout(m.ctx, 2*etcdTimeout)
	defer cancel()
	var movedFrom []string
	for _, old := range e.Server.Cluster().Members() {
		if old.Name == joiner.Name || old.PeerURLs[0] == joiner.PeerURL {
			if err := e.remove(ctx, old); err != nil {
				return nil, err
			}
			if addressOf(old) != joiner.Address {
				movedFrom = append(movedFrom, addressOf(old))
			}
		}
	}
	if _, err := e.client.Delete(ctx, removedPrefix+joiner.Address); err != nil {
		return nil, err
	}
	now := time.Now()
	members, err := e.Server.AddMember(ctx, *membership.NewMemberAsLearner(joiner.Name, urls, "", &now))
	if err != nil {
		return nil, err
	}
	for _, addr := range movedFrom { // Any sooner, and `status` would miss nobody while the member is neither here nor there.
		if _, err := e.client.Put(ctx, removedPrefix+addr, ""); err != nil {
			return nil, err
		}
	}
	founding := new(msg.Founding)
	for _, each := range members {
		founding.Members = append(founding.Members, msg.ControlMember{Name: each.Name, PeerURL: each.PeerURLs[0]})
	}
	return founding, nil
}

// promoteLearners gives a vote to each learner that has caught up.
func (m *Member) promoteLearners(ctx context.Context, e *etcd) {
	if !e.leading() || !m.reconfiguring.TryLock() {
		return
	}
	defer m.reconfiguring.Unlock()
	for _, each := range e.Server.Cluster().Members() {
		if !each.IsLearner {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
		if _, err := e.Server.PromoteMember(ctx, uint64(each.ID)); err == nil { // refused until then
			m.env.Log.Info("a control member has caught up, and votes again", "name", each.Name)
		}
		cancel()
	}
}

// removeMember drops a control member that has been stopped for good.
func (m *Member) removeMember(ctx context.Context, e *etcd, name string) error {
	if slices.ContainsFunc(m.describeMembers(e), func(c api.ControlStatus) bool { return c.Name == name && c.Up }) {
		return fmt.Errorf("control member %s is running, and would only rejoin; stop it first", name)
	}
	m.reconfiguring.Lock()
	defer m.reconfiguring.Unlock()
	for _, each := range e.Server.Cluster().Members() {
		if each.Name != name {
			continue
		}
		if _, err := e.client.Put(ctx, removedPrefix+addressOf(each), ""); err != nil {
			return err
		}
		return e.remove(ctx, each)
	}
	return fmt.Errorf("there is no control member named %q", name)
}

// addressOf returns the address that an etcd member's process advertises.
func addressOf(member *membership.Member) string {
	addr, _ := shiftPort(etcdAddress(member.PeerURLs[0]), -etcdPortOffset) // etcd has checked the URL
	return addr
}

// etcdAddress returns a peer URL without its scheme.
func etcdAddress(peerURL string) string { return peerURL[strings.LastIndexByte(peerURL, '/')+1:] }

// describeMembers asks the members themselves. One that has just restarted is still
// a voter to etcd, and a rolling restart must not go on until it really is.
func (m *Member) describeMembers(e *etcd) []api.ControlStatus {
	ctx, cancel := context.WithTimeout(m.ctx, statusProbeTimeout)
	defer cancel()
	removed, err := e.client.Get(ctx, removedPrefix, clientv3.WithPrefix(), clientv3.WithSerializable())
	members := e.Server.Cluster().Members() // second, so that one that has moved is here if its old address is there
	addrs := slices.Clone(m.env.Control)
	if err == nil {
		for _, entry := range removed.Kvs {
			gone := strings.TrimPrefix(string(entry.Key), removedPrefix)
			if !slices.ContainsFunc(members, func(each *membership.Member) bool { return addressOf(each) == gone }) {
				addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == gone })
			}
		}
	}
	listed := len(addrs)
	for _, each := range members {
		addrs = append(addrs, addressOf(each))
	}
	answers, _ := m.probeAll(ctx, addrs)
	var statuses []api.ControlStatus
	var silent []string
	for i, s := range answers {
		if s == nil && i < listed {
			silent = append(silent, addrs[i])
		}
		if s == nil || slices.ContainsFunc(statuses, func(seen api.ControlStatus) bool { return seen.Address == s.Address }) {
			continue
		}
		at := slices.IndexFunc(members, func(each *membership.Member) bool { return etcdAddress(each.PeerURLs[0]) == etcdAddress(s.PeerURL) })
		caughtUp := s.Voting && s.Cluster == m.cluster() && at >= 0 && !members[at].IsLearner && uint64(members[at].ID) == s.EtcdID
		statuses = append(statuses, api.ControlStatus{Name: s.Name, Address: s.Address, Up: true, Voting: caughtUp, Release: s.Release, Supports: int(s.Supports)})
		if at >= 0 {
			members = slices.Delete(members, at, at+1)
		}
	}
	for _, each := range members {
		self := each.ID == e.Server.MemberID() // which was only slow to answer
		statuses = append(statuses, api.ControlStatus{Name: each.Name, Address: addressOf(each), Up: self, Voting: self})
	}
	for _, addr := range silent[min(len(members), len(silent)):] { // listed, and not in etcd
		statuses = append(statuses, api.ControlStatus{Name: addr, Address: addr})
	}
	slices.SortFunc(statuses, func(a, b api.ControlStatus) int { return strings.Compare(a.Name, b.Name) })
	return statuses
}
