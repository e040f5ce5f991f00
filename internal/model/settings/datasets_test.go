package settings

import (
	"testing"
	"time"
)

func FuzzRetention(f *testing.F) {
	for _, seed := range []string{"off", "14d", "0.5d", "36h", "NaNd", "1e30d"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if d, err := ParseRetention(text); err == nil && text != "off" && (d < Retention(minRetention) || d > Retention(maxRetention)) {
			t.Fatalf("%q is read as %v", text, d)
		}
	})
}

func TestParseRetention(t *testing.T) {
	for text, want := range map[string]Retention{"off": 0, "14d": 14 * day, "2w": 14 * day, "1.5d": Retention(36 * time.Hour), "90m": Retention(90 * time.Minute)} {
		if got, err := ParseRetention(text); err != nil || got != want {
			t.Errorf("%s: got %s, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "14", "0", "0d", "-1d", "d", "NaNd", "1e9d", "1ms", "two weeks"} {
		if got, err := ParseRetention(text); err == nil {
			t.Errorf("%q: got %s", text, got)
		}
	}
}
