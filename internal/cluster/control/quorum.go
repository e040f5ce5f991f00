package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	lookInterval  = 100 * time.Millisecond
	probeInterval = time.Second
	probeTimeout  = 1500 * time.Millisecond
	// leaderlessPatience is how long a running etcd may know no leader before
	// the member considers another way in. An election takes about 2 seconds.
	leaderlessPatience = 8 * time.Second
)

// fatalError stops the member. After any other error it looks for a quorum again.
type fatalError struct{ error }

// takePart enters the quorum, and enters it again whenever it falls out.
func (m *Member) takePart(ctx context.Context) error {
	var lastNote string
	for ctx.Err() == nil {
		d, err := m.look(ctx)
		if err == nil && d.entry != wait {
			err = m.enter(ctx, d)
			m.lookAfresh()
		}
		if ctx.Err() != nil {
			break
		}
		if fatal, ok := errors.AsType[fatalError](err); ok {
			return fatal.error
		}
		note, pause := d.why, lookInterval
		if err != nil {
			note, pause = err.Error(), probeInterval
		}
		if note != lastNote {
			m.env.Log.Info("outside the control quorum", "why", note)
			lastNote = note
		}
		sleep.For(ctx, pause)
	}
	return nil
}

// lookAfresh voids any invitation, so that none is taken up twice.
func (m *Member) lookAfresh() {
	hasData := m.hasData()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.standing.Nonce, m.standing.Founding = rand.Text(), msg.Founding{}
	m.standing.Empty = m.standing.Empty || !hasData
}

// look probes every control address, and decides.
func (m *Member) look(ctx context.Context) (decision, error) {
	answers, failures := m.probeAll(ctx, m.env.Control)
	m.mu.Lock()
	self := m.standing
	m.mu.Unlock()

	var others []msg.Standing
	for i, s := range answers {
		switch {
		case s == nil || s.Nonce == self.Nonce:
		case s.Name == self.Name || s.PeerURL == self.PeerURL:
			return decision{}, fmt.Errorf("the control member at %s has the same --name or --advertise as this one", m.env.Control[i])
		case s.Cluster != "" && self.Cluster != "" && s.Cluster != self.Cluster:
			if s.Leading {
				return decision{}, fatalError{errors.New(identity.OtherCluster(self.Cluster, s.Cluster))}
			}
		case s.ClusterVersion > self.Supports:
			return decision{}, fatalError{s.ClusterVersion.SupportedBy(self.Supports)}
		case !slices.ContainsFunc(others, func(o msg.Standing) bool { return o.ControlMember == s.ControlMember }):
			others = append(others, *s)
		}
	}
	if err := m.checkFloor(self, others, failures); err != nil {
		return decision{}, fatalError{err}
	}

	if !slices.ContainsFunc(answers, func(s *msg.Standing) bool { return s != nil && s.Nonce == self.Nonce }) {
		return decision{}, fmt.Errorf("--control must list this member too, and it is not among those that answered: %w", errors.Join(failures...))
	}
	d := decide(self, others, len(m.env.Control))
	for _, s := range answers {
		if s != nil {
			d.answers = append(d.answers, *s)
		}
	}
	if len(others)+1 == len(m.env.Control) {
		d.everyone = append(others, self)
	}
	if failure := errors.Join(failures...); d.entry == wait && failure != nil {
		d.why += ": " + failure.Error()
	}
	return d, nil
}

func (m *Member) probeAll(ctx context.Context, addrs []string) ([]*msg.Standing, []error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answers, failures := make([]*msg.Standing, len(addrs)), make([]error, len(addrs))
	var wg sync.WaitGroup
	for i, addr := range addrs {
		wg.Go(func() {
			reply, err := m.peers.Link(wire.Target{Address: addr}).Call(ctx, &msg.Probe{})
			answers[i], _ = reply.(*msg.Standing)
			if err == nil && answers[i] == nil {
				err = fmt.Errorf("%s is not a control member", addr)
			}
			failures[i] = err
		})
	}
	wg.Wait()
	return answers, failures
}

// checkedStanding answers a probe.
func (m *Member) checkedStanding() *msg.Standing {
	m.mu.Lock()
	s := m.standing
	m.mu.Unlock()
	if e := m.etcd.Load(); e != nil {
		s.EtcdID, s.Voting = uint64(e.Server.MemberID()), e.voting() && m.hasData()
		s.Claims = e.leading()
		s.Leading = s.Claims && e.confirmQuorum(m.ctx) == nil
		if s.Leading {
			s.Revision = e.Server.KV().Rev()
		}
		if testimony := e.testimony.Load(); testimony != nil {
			s.Testimony = *testimony
		}
		if heirloom := e.heirloom.Load(); heirloom != nil {
			s.Heirloom = *heirloom
		}
	}
	if c := m.controller.Load(); c != nil && !c.wasFrozen() {
		s.Sure, s.Bequeathed = c.sure.Load(), c.legacy()
	}
	return &s
}

// enter runs etcd, until it stops or there is a better way in.
func (m *Member) enter(ctx context.Context, d decision) error {
	if !m.hasRoom() {
		return errNoRoom
	}
	if d.entry == rejoin {
		m.env.Log.Info("rejoining the control quorum as a learner", "leader", d.leader.Name)
		founding, err := m.askToRejoin(ctx, d.leader.Address)
		if err != nil {
			return err
		}
		d.founding = *founding
	}
	if d.entry != resume {
		if err := os.RemoveAll(m.etcdDir()); err != nil {
			return fatalError{err}
		}
	}
	m.mu.Lock()
	m.standing.Empty = false
	if d.entry == found {
		m.standing.Founding = d.founding
	}
	m.mu.Unlock()

	e, err := m.startEtcd(d)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "listen" {
		return fatalError{fmt.Errorf("a control member also needs the two ports after its --listen: %w", failure)}
	}
	if err != nil && saysDiskIsFull(err.Error()) {
		// The failed start keeps its log locked, which another in this program would take for damage.
		m.stallUntilRoom()
		replaceProgram()
		return fatalError{err}
	}
	if err == nil {
		m.etcd.Store(e)
		err = m.attend(ctx, e)
		m.etcd.Store(nil)
		e.stop()
	}
	if errors.Is(err, errEtcdUnusable) && !saysDiskIsFull(err.Error()) {
		m.mu.Lock()
		m.standing.Empty = true
		m.mu.Unlock()
	}
	return err
}

func (m *Member) askToRejoin(ctx context.Context, leader string) (*msg.Founding, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*etcdTimeout)
	defer cancel()
	m.mu.Lock()
	self := m.standing.ControlMember
	m.mu.Unlock()
	reply, err := m.peers.Link(wire.Target{Address: leader}).Call(ctx, &msg.Rejoin{ControlMember: self})
	if founding, ok := reply.(*msg.Founding); ok {
		return founding, nil
	}
	return nil, fmt.Errorf("rejoining: %w", err)
}

// attend watches over a running etcd, and runs the controller while it leads.
func (m *Member) attend(ctx context.Context, e *etcd) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel(nil)
	wg.Go(func() { cancel(m.watchOthers(ctx, e)) })
	wg.Go(func() {
		for ; ctx.Err() == nil; sleep.For(ctx, lookInterval) {
			if e.leading() {
				if err := m.lead(ctx, e); errors.Is(err, shardmap.ErrTooOld) || errors.Is(err, shardmap.ErrBelowFloor) {
					cancel(fatalError{err})
				} else if ctx.Err() == nil {
					m.env.Log.Info("no longer the controller", "why", err)
				}
			}
		}
	})
	for caughtUp := e.Server.ReadyNotify(); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-caughtUp:
			if err := m.markJoined(); err != nil {
				return err
			}
			caughtUp = nil
		case <-e.Server.StopNotify():
			return fmt.Errorf("%w: the others have dropped this member", errEtcdUnusable)
		case err := <-e.Err():
			return fmt.Errorf("etcd: %w", err)
		case <-time.After(lookInterval):
			m.promoteLearners(ctx, e)
		}
		if m.cluster() == "" && e.Server.Leader() != 0 {
			if err := m.followMap(ctx, e); err != nil {
				return err
			}
		}
	}
}

// followMap takes from etcd's map what every control member needs.
func (m *Member) followMap(ctx context.Context, e *etcd) error {
	stored, err := e.peek(ctx) // the next call makes up for any other failure
	if errors.Is(err, shardmap.ErrTooOld) {
		return fatalError{err}
	}
	if stored == nil {
		return nil
	}
	m.env.Guard.SetSettings(stored.Settings)
	m.mu.Lock()
	rose := m.standing.ClusterVersion < stored.ClusterVersion
	m.standing.ClusterVersion = stored.ClusterVersion
	m.mu.Unlock()
	if rose && !stored.IsBelowFloor() {
		if err := identity.ShutOutEarlierPrograms(m.env.Dir, string(member.Control)); err != nil {
			return fatalError{err}
		}
	}
	if err := m.belongTo(stored.Cluster); err != nil {
		return fatalError{err}
	}
	return nil
}

// warnIfMoved explains why a member that resumed at a new address may never vote: etcd's members still call the old one.
func (m *Member) warnIfMoved(e *etcd) {
	m.mu.Lock()
	own := m.standing.PeerURL
	m.mu.Unlock()
	cluster := e.Server.Cluster()
	self := cluster.Member(e.Server.MemberID())
	if self != nil && etcdAddress(self.PeerURLs[0]) != etcdAddress(own) && len(cluster.Members()) > 1 {
		m.env.Log.Warn("this member's address has changed, and the others know only the old one", "was", addressOf(self),
			"action", "if there is a controller, restart this member; if not, go back to the old addresses, or start all control members with empty directories")
	}
}

// watchOthers returns when the member should leave this etcd.
func (m *Member) watchOthers(ctx context.Context, e *etcd) error {
	m.warnIfMoved(e)
	var leaderless time.Duration // counted in probes, so that a pause adds nothing
	var history divergence
	for ; ctx.Err() == nil; sleep.For(ctx, probeInterval) {
		revision := e.Server.KV().Rev() // before the leader is asked for its own
		d, err := m.look(ctx)
		if _, fatal := errors.AsType[fatalError](err); fatal {
			return err
		}
		if c := m.controller.Load(); c != nil {
			c.hearControls(d.answers)
		}
		// A learner never times out, so it goes on naming a leader that is long gone.
		if e.leading() || d.entry == rejoin && d.leader.EtcdID == uint64(e.Server.Leader()) {
			leaderless = 0
			if history.observe(revision, d.leader.Revision) && !e.stalled.Load() {
				return errors.New("this member's etcd does not follow the leader's history")
			}
			m.bearWitness(ctx, e, d)
			m.keepLegacy(ctx, e, d)
			if err := m.followMap(ctx, e); err != nil {
				return err
			}
			continue
		}
		leaderless += probeInterval
		if leaderless > leaderlessPatience && (d.entry == rejoin || d.entry == found) {
			return errors.New("this member's etcd cannot find a leader")
		}
		if leaderless > leaderlessPatience && doomed(e.voters(), d.everyone) {
			return fmt.Errorf("%w: too many of its voters have lost theirs", errEtcdUnusable)
		}
	}
	return nil
}
