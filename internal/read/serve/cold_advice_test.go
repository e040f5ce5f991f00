package serve

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/cold"
)

func TestTheAdviceHasThePhrasesThatTheWebPageReads(t *testing.T) {
	reason := withSize(&cold.Error{Err: errSlowArchive}, 6_600_000_000, 2*time.Second, nil).Error()
	for _, phrase := range []string{"may need 6.6 GB of it", "takes about 1m7s"} {
		if !strings.Contains(reason, phrase) {
			t.Errorf("%q lacks %q", reason, phrase)
		}
	}
}

func TestAScanHasATrialHoweverLittleTimeIsLeft(t *testing.T) {
	for left, want := range map[time.Duration]int64{-time.Second: 200e6, 0: 200e6, 2 * time.Second: 200e6, time.Minute: 1200e6} {
		if budget, trial := downloadBudget(left); trial != want || budget < trial {
			t.Errorf("with %v left, the trial has %d bytes of %d, and want %d", left, trial, budget, want)
		}
	}
}
