package failover

import (
	"context"
	"time"
)

// outcome is how a server fared in a race of probes.
type outcome uint8

const (
	// undecided: its probe failed, or nobody answered. A server that refuses connections may be finishing its requests.
	undecided outcome = iota
	keptUp
	lost
)

type answer struct {
	server int
	// delay is the probe's own time, and the delay that the server reported.
	delay time.Duration
	err   error
}

// race probes a server and, unless that is prompt, the others. If it lost, better is the winner.
func (s *Servers) race(own int, others []int) (_ outcome, better int) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	answers := make(chan answer, 1+len(others))
	probe := func(servers ...int) {
		for _, i := range servers {
			go func() {
				sent := time.Now()
				delay, err := s.probe(ctx, i)
				answers <- answer{i, time.Since(sent) + delay, err}
			}()
		}
	}
	probeOthers := func() {
		probe(others...)
		others = nil
	}

	began := time.Now()
	probe(own)
	var mine, best *answer
	var overdue <-chan time.Time
	late := time.After(margin / 2)
	for awaited := 1 + len(others); awaited > 0; {
		select {
		case <-ctx.Done():
			awaited = 0
		case <-late:
			probeOthers()
		case <-overdue:
			return lost, best.server
		case a := <-answers:
			awaited--
			switch {
			case a.server == own && a.err != nil:
				return undecided, 0
			case a.server == own && a.delay <= margin:
				return keptUp, 0
			case a.server == own:
				mine, overdue = &a, nil
				probeOthers()
			case a.err == nil && (best == nil || a.delay < best.delay):
				best = &a
				if mine == nil {
					overdue = time.After(allowance(a.delay) - time.Since(began))
				}
			}
			if mine != nil && best != nil && FarSlower(mine.delay, best.delay) {
				return lost, best.server
			}
		}
	}
	if mine == nil {
		return undecided, 0
	}
	return keptUp, 0
}
