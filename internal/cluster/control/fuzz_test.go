package control

import "testing"

func FuzzRetention(f *testing.F) {
	for _, seed := range []string{"off", "14d", "0.5d", "36h", "NaNd", "1e30d"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if d, err := ParseRetention(text); err == nil && text != "off" && (d < minRetention || d > maxRetention) {
			t.Fatalf("%q is read as %v", text, d)
		}
	})
}
