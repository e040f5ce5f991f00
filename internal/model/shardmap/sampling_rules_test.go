package shardmap

import (
	"errors"
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
)

func TestSamplesAndRemovalsAwaitTheUpgrade(t *testing.T) {
	for rule, isNew := range map[string]bool{"{match: a, sample: 0.5}": true, "{remove: [a]}": true, "{match: a, drop: true}": false} {
		file, err := settings.ParseFile("rules: [" + rule + "]")
		if err != nil {
			t.Fatal(err)
		}
		next, err := file.Apply(settings.Set{}, 1)
		early := RefuseEarlyChanges(VersionSamplingRules-1, settings.Set{}, next)
		if err != nil || errors.Is(early, ErrAwaitsUpgrade) != isNew || RefuseEarlyChanges(VersionSamplingRules, settings.Set{}, next) != nil {
			t.Errorf("%s: %v, %v", rule, err, early)
		}
	}
}
