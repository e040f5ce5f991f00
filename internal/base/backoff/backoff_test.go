package backoff

import (
	"math"
	"testing"
	"time"
)

func TestDelaysDoubleUpToTheLimit(t *testing.T) {
	p := Policy{Min: 3, Max: 20}
	var delay time.Duration
	for times, want := range []time.Duration{3, 6, 12, 20, 20} {
		delay = p.Next(delay)
		if delay != want || p.Doubled(times) != want {
			t.Errorf("delay %d is %d by Next and %d by Doubled, and not %d", times, delay, p.Doubled(times), want)
		}
	}
	if got := p.Doubled(math.MaxInt); got != p.Max {
		t.Errorf("after very many failures the delay is %d", got)
	}
}
