package main

import (
	"testing"

	"github.com/spf13/pflag"
)

func TestEveryDurationFlagTakesDaysAndWeeks(t *testing.T) {
	const refused = "refused"
	seen := 0
	for _, cmd := range newRootCommand().Commands() {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if f.Value.Type() != "duration" {
				return
			}
			seen++
			for text, want := range map[string]string{
				"1d": "24h0m0s", "1.5d": "36h0m0s", "1w2d3h": "219h0m0s",
				"90s": "1m30s", "+1h": "1h0m0s", "-1s": refused, "0": "",
				"": refused, "5": refused, "d": refused, "1y": refused, "99999w": refused,
			} {
				got := refused
				if f.Value.Set(text) == nil {
					got = f.Value.String()
				}
				if got != want {
					t.Errorf("%s --%s %q: got %q, want %q", cmd.Name(), f.Name, text, got, want)
				}
			}
		})
	}
	if seen == 0 {
		t.Error("found no duration flags")
	}
}
