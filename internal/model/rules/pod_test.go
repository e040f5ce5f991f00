package rules

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestRulesFailSafeOnALineWhosePodIsUnknown(t *testing.T) {
	t.Parallel()
	r := record("secret", "namespace", "shop", "workload", "its-own-word", line.PodUnknownField, "true")
	for match, want := range map[string]string{
		"namespace:=shop": byAll, "-namespace:=shop": "", "pod_labels_unknown:=true": byAll,
		"pod_labels.team:=pay": "mask", "-pod_labels.team:=pay": "mask route", "-namespace:=shop pod_labels.team:=pay": "",
		"workload:=pay": "mask", "-workload:=pay": "mask route", "workload:=its-own-word": "mask route",
	} {
		if got := takenBy(t, match, r, line.Part{}); got != want {
			t.Errorf("%s: got %q, want %q", match, got, want)
		}
	}
}
