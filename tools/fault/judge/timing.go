package judge

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

const (
	// transit is allowed for the request's way to the gateway, where its deadline
	// starts, and for the reply's way back.
	transit = 100 * time.Millisecond
	// fairTimeout is the least with which an available cluster must be complete.
	fairTimeout = 2 * time.Second
)

// checkTiming checks the deadline, and that the answer was complete if it had to be.
func (j *judge) checkTiming(a *answer, available bool) {
	if a.Written > 0 {
		j.checkDeadline(a)
	}
	j.checkComplete(a, available)
}

func (j *judge) checkComplete(a *answer, available bool) {
	if !available || a.Timeout < fairTimeout || a.Page > 0 || a.Flooder {
		return
	}
	if j.lacksOnlyAnAbsentRemote(a) {
		j.report.Tally["answers that had all but the absent remote's lines"]++
	} else if a.summary.Status != complete {
		// A stall explains this only if it took most of the time that there was.
		j.unavailable(a.Exchange, a.Timeout/2, "%sno complete answer from gateway %d after %v: %s %s%v\n    %s",
			a.part, a.Gateway, a.Length(), a.summary.Status, a.Error, a.summary.Missing, a.Path(&j.Header))
	} else if j.during(history.Fault, a.Period) && !j.during(history.Outage, a.Period) {
		j.report.Tally["answers that had to be complete during a fault, and were"]++
	}
}

func (j *judge) checkDeadline(a *answer) {
	waited := history.Period{From: a.Written, To: a.To}
	late := waited.Length() - a.Timeout
	kind := "a deadline of 2 s or more"
	if a.Timeout < fairTimeout {
		kind = "a shorter deadline"
	}
	switch {
	case late <= 0:
	case j.gatewayOut(a.Exchange):
		j.report.Tally["late from a gateway that was down"]++
	case late <= transit:
		j.report.addTime(kind+" was passed by under 100 ms", late)
	case late <= transit+j.stalled(waited):
		j.report.addTime(kind+" was passed while the recorder stalled", late)
	default:
		j.report.addTime(kind+" was missed", late)
		j.wrong(Deadline, a, "the reply ended %v late; the gateway says that it took %.0f ms, and the recorder stalled for %v %s",
			late, a.summary.Stats.ElapsedMS, j.stalled(waited), a.Error)
	}
}

// gatewayOut goes by the faults if they are known, and otherwise by the probes.
func (j *judge) gatewayOut(x history.Exchange) bool {
	kind := history.GatewaySilent
	if j.Directed {
		kind = history.GatewayOut
	}
	return j.gatewayWas(kind, x)
}

func (j *judge) gatewayWas(kind history.Kind, x history.Exchange) bool {
	return slices.ContainsFunc(j.spans[kind], func(s history.Span) bool { return s.Gateway == x.Gateway && s.Overlap(x.Period) >= 0 })
}

// stalled is how much of p the recorder did not run.
func (j *judge) stalled(p history.Period) (total time.Duration) {
	for _, s := range j.spans[history.Stall] {
		total += max(0, s.Overlap(p))
	}
	return total
}

// unavailable reports a request that was not served, unless a fault allowed that
// or the recorder stalled for at least excuse.
func (j *judge) unavailable(x history.Exchange, excuse time.Duration, format string, args ...any) {
	switch {
	case j.during(history.Outage, x.Period) || j.gatewayOut(x) || j.gatewayWas(history.GatewayCut, x):
	case x.Gateway >= history.RemoteGateways && j.during(history.RemoteOut, x.Period):
	case excuse > 0 && j.stalled(x.Period) >= excuse:
		j.report.Tally["not served: the recorder stalled"]++
	default:
		j.violate(Available, x.Period, format, args...)
	}
}

func (j *judge) checkSpans() {
	for _, s := range j.Spans {
		switch s.Kind {
		case history.Fault:
			j.report.Tally[Faults]++
		case history.Stall:
			j.report.addTime("the recorder stalled", s.Length())
		case history.Figure:
			j.report.Figures = append(j.report.Figures, s.What)
		case history.Sick:
			j.checkSwift(s)
		case history.SwiftWrites:
			j.checkSwiftWrites(s)
		case history.OldSettings:
			j.violate(Current, s.Period, "%s", s.What)
		case history.Breach:
			j.violate(Sound, s.Period, "%s", s.What)
		case history.Recovery:
			j.report.addTime(s.What, s.Length())
			switch over := s.Length() - s.Limit; {
			case over <= 0:
			case over <= j.stalled(s.Period):
				j.report.Tally["slow to recover: the recorder stalled for as long"]++
			default:
				j.violate(Recovers, s.Period, "%s: %v, and the limit is %v", s.What, s.Length(), s.Limit)
			}
		}
	}
	if _, done := j.report.Tally[ReadBack]; !done {
		j.violate(Recovers, history.Period{}, "the run does not end with a complete read-back")
	}
}
