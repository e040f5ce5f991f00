package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// burstPhase is played by the senders.
const burstPhase = "burst"

// phase is a stretch of the live run. Throughout them all, 1% of shard requests stall.
type phase struct {
	name       string
	at, length time.Duration
	// play may be nil. It returns by about the phase's end.
	play func(ctx context.Context, p phase) error
}

func (r *run) timetable() (phases []phase) {
	var at time.Duration
	add := func(name string, seconds float64, play func(context.Context, phase) error) {
		length := time.Duration(max(1, seconds*r.Stretch)) * time.Second
		phases = append(phases, phase{name, at, length, play})
		at += length
	}
	add("cold", 20, nil)
	add("stalls", 100, nil)
	add("pauses", 60, r.pauseNodes)
	add(burstPhase, 30, nil)
	add("calm", 20, nil)
	add("cut node", 20, func(ctx context.Context, p phase) error { return r.cut(ctx, p, r.nodes()[:1]) })
	add("back", 15, r.reportHealth)
	add("power", 25, r.losePower)
	add("destroyed", max(60, 60/r.Stretch), r.destroy) // control waits 30 s, whatever the stretch
	add("cut zone", 30, func(ctx context.Context, p phase) error { return r.cut(ctx, p, r.firstZone()) })
	add("healing", 40, r.reportHealth)
	return phases
}

// play starts a phase late if the one before has not healed by then.
func (r *run) play(ctx context.Context, phases []phase) error {
	for _, p := range phases {
		if !sleep.Until(ctx, r.start.Add(p.at)) {
			return ctx.Err()
		}
		r.note("%s", p.name)
		if time.Since(r.start) > p.at+time.Second {
			r.note("  LATE: the report counts this phase from %v", p.at)
		}
		if p.play == nil {
			continue
		}
		if err := p.play(ctx, p); err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
	}
	return nil
}

func (r *run) note(format string, args ...any) {
	fmt.Fprintf(r.out, "%6.1f s  %s\n", time.Since(r.start).Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) nodes() []*rig.Member { return rig.With(rig.Node, r.cluster.Members) }

// firstZone is a third of the nodes, and one control member.
func (r *run) firstZone() []*rig.Member {
	zone := slices.DeleteFunc(r.nodes(), func(m *rig.Member) bool { return m.Zone != "z0" })
	return append(zone, rig.With(rig.Control, r.cluster.Members)[0])
}

func (r *run) pauseNodes(ctx context.Context, p phase) error {
	return r.load(ctx, io.Discard, "watch", processFlags(r.nodes()), flags(
		"start", r.start.Add(p.at).Unix(), "duration", p.length, "pauses", "0.01:500ms", "out", filepath.Join(r.Dir, "pauses")))
}

// isolate silently drops all packets between the victims and the other members.
func (r *run) isolate(victims []*rig.Member) (heal func()) {
	others := slices.DeleteFunc(slices.Clone(r.cluster.Members), func(m *rig.Member) bool { return slices.Contains(victims, m) })
	healOut := r.cluster.Disturb(rig.Trouble{From: victims, To: others, Loss: 1})
	healIn := r.cluster.Disturb(rig.Trouble{From: others, To: victims, Loss: 1})
	return func() {
		healOut()
		healIn()
	}
}

func (r *run) cut(ctx context.Context, p phase, victims []*rig.Member) error {
	defer r.isolate(victims)()
	sleep.For(ctx, p.length)
	return nil
}

func (r *run) losePower(ctx context.Context, p phase) error {
	victim := r.nodes()[1]
	heal := r.isolate([]*rig.Member{victim})
	err := victim.LosePower()
	sleep.For(ctx, p.length/5)
	heal()
	r.note("  power is back")
	if err := errors.Join(err, victim.Start()); err != nil {
		return err
	}
	return r.reportHealth(ctx, p)
}

func (r *run) destroy(ctx context.Context, p phase) error {
	victim := r.nodes()[2]
	r.isolate([]*rig.Member{victim})
	r.cluster.Remove(victim)
	sleep.For(ctx, 10*time.Second) // until it is missed
	return r.reportHealth(ctx, p)
}

func (r *run) reportHealth(ctx context.Context, _ phase) error {
	err := r.awaitHealth(ctx)
	if err == nil {
		r.note("  every shard is healthy")
	}
	return err
}
