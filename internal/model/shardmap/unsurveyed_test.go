package shardmap

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestOnlyADiskThatASurveyMissedMakesStrays(t *testing.T) {
	// at is the time of a history's nth event.
	at := func(n int) int64 { return time.Unix(1_800_000_000+60*int64(n), 0).UnixNano() }
	for history, want := range map[string]int64{
		"loss growth disk":                 at(0),
		"loss growth restore disk":         at(1),
		"loss growth loss disk":            at(1),
		"growth loss growth loss disk":     at(2),
		"seconds growth loss disk":         at(1),
		"0.1.0 growth disk":                at(0),
		"0.1.0 growth restore disk":        at(1),
		"0.1.0 growth loss disk":           at(1),
		"loss growth":                      0,
		"growth loss disk":                 0,
		"growth loss restore disk":         0,
		"growth restore disk":              0,
		"restore growth disk":              0,
		"loss restore disk":                0,
		"0.1.0 restore disk":               0,
		"growth restore growth loss disk":  0,
		"restore growth restore loss disk": 0,
	} {
		members := []NodeID{1, 2, 3}
		m, reports := &Map{Shards: []Shard{NewShard(0, members)}}, Reports{1: {}}
		for i, event := range strings.Fields(history) {
			switch s, doubt := &m.Shards[0], (Doubt{Until: at(i)}); event {
			case "loss":
				*s, _ = s.Outrank(at(i)).Accept(members, doubt)
			case "seconds":
				s.Epoch = Epoch(at(i) / int64(time.Second))
				*s, _ = s.Accept(members, doubt)
			case "0.1.0":
				s.Doubts, m.OldLossNoted = []Doubt{doubt}, true
			case "restore":
				*s = s.Question(Doubt{Until: at(i), Kind: DoubtRestore})
			case "growth":
				m.BeginGrowth([]Shard{NewShard(line.ShardID(len(m.Shards)), members)})
				m.SearchNewShards()
				m.FenceOldShards(at(i))
				m.OpenNewShards(nil)
			case "disk":
				reports[1] = Report{Unpooled: true}
			}
			m.Shards[0], _ = m.Shards[0].Acknowledge(at(i))
		}
		s, changed := m.NoteUnsurveyed(m.Shards[0], reports)
		if _, again := m.NoteUnsurveyed(s, reports); s.Strayed != want || changed != (want != 0) || again {
			t.Errorf("%s: strayed until %d, not %d", history, s.Strayed, want)
		}
	}
}
