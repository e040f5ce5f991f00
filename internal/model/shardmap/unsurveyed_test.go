package shardmap

import "testing"

func TestOnlyADiskThatASurveyMissedMakesStrays(t *testing.T) {
	for name, c := range map[string]struct {
		fenced   Epoch
		reason   string
		unpooled bool
		want     int64
	}{
		"a loss, a growth, and a disk":           {9, "lost", true, 100},
		"a loss, a growth, a restore and a disk": {3, RestoreReason, true, 100},
		"no disk":                                {9, "lost", false, 0},
		"a growth before the loss":               {3, "lost", true, 0},
		"no growth":                              {0, RestoreReason, true, 0},
	} {
		s := Shard{Doubted: 5, Doubts: []Doubt{{Until: 100, Reason: c.reason}}, Fence: Fence{Epoch: c.fenced}}
		reports := Reports{1: {Unpooled: c.unpooled}}
		s, changed := s.NoteUnsurveyed(reports)
		if _, again := s.NoteUnsurveyed(reports); s.Strayed != c.want || changed != (c.want != 0) || again {
			t.Errorf("%s: strayed until %d", name, s.Strayed)
		}
	}
}
