package survey_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/write/survey"
)

func TestASurveyFromBeforeTheUpgradeLearnsThePastFromALaterOne(t *testing.T) {
	dir, change := t.TempDir(), settings.Revision{At: 100}
	later := survey.Survey{Rules: settings.Revision{At: 200}, From: 200, KnowsPast: true}
	survey.Open(dir).Add(survey.Survey{Rules: change, From: 100})
	survey.Open(dir).Add(*later.With(0, []*msg.Held{{Past: []shardmap.Span{{First: 50, Last: 150}}}}))
	s := survey.Open(dir).Covering(change, 0)
	for at, want := range map[int64]bool{10: false, 60: true, 120: false} {
		if s.MayHave(at) != want {
			t.Errorf("at %d, got %v", at, !want)
		}
	}
}
