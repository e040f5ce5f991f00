package judge

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

func TestJobsBesideASickMachineMustBeSwift(t *testing.T) {
	for _, test := range []struct{ jobs, late, failed, violations int }{{1000, 10, 1, 0}, {1000, 11, 0, 1}, {1000, 0, 2, 1}, {0, 0, 0, 1}} {
		s := newSample()
		s.Spans = append(s.Spans, history.Span{Kind: history.Sick, Limit: time.Second, Period: history.Period{To: time.Minute}})
		for i := range test.jobs {
			job := history.Span{Kind: history.Job, Period: history.Period{To: time.Second}}
			if i < test.late {
				job.To += time.Millisecond
			}
			if i < test.failed {
				job.What = "busy"
			}
			s.Spans = append(s.Spans, job)
		}
		if got := Check(s.History, true).Violations[Swift]; got != test.violations {
			t.Errorf("%+v: %d violations", test, got)
		}
	}
}

func TestAcknowledgementsMustBeSwiftWhereASceneSaysSo(t *testing.T) {
	for limit, violations := range map[time.Duration]int{time.Nanosecond: 1, time.Hour: 0} {
		s := newSample()
		s.Spans = append(s.Spans, history.Span{Kind: history.SwiftWrites, Limit: limit, Period: history.Period{To: time.Hour}})
		if got := Check(s.History, true).Violations[Swift]; got != violations {
			t.Errorf("a limit of %v gives %d violations", limit, got)
		}
	}
}
