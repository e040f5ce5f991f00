package api

import (
	"testing"
	"time"
)

func TestParseDuration(t *testing.T) {
	const day = 24 * time.Hour
	for text, want := range map[string]time.Duration{
		"0": 0, "90s": 90 * time.Second, "2d": 2 * day, "1.5d": 36 * time.Hour, "1w2d3h": 9*day + 3*time.Hour,
		"d": -1, "3h2d": -1, "-1d": -1, "999999w": -1, "5": -1, "": -1,
	} {
		if got, ok := ParseDuration(text); ok != (want >= 0) || ok && got != want {
			t.Errorf("%q: got %v, %v", text, got, ok)
		}
	}
}
