package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/survey"
)

// sight is what a gateway knows, at one moment, of where the batches from before a revision can be.
type sight struct {
	before  settings.Revision
	layout  *shardmap.Map
	restore settings.Restore
	links   links
	// whole and partial may be nil.
	whole   *survey.Survey
	partial *progress
	// waited is how long the shards have had to answer.
	waited time.Duration
}

func (w *Writer) sightOf(before settings.Revision, waited time.Duration) *sight {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := &sight{before: before, layout: w.layout.Load(), links: w.links, partial: w.surveying.Load(), waited: waited}
	s.restore = s.layout.Settings.WholeRestore()
	s.whole = w.surveys.Covering(cmp.Or(before, s.layout.Settings.LastIntakeChange()), s.restore.Changed)
	return s
}

// witnesses returns the shards that must say no, for a batch not to be stored.
func (s *sight) witnesses(ref line.BatchRef) (shards []line.ShardID) {
	home, _ := s.layout.HomeOf(ref) // While a growth is undecided, only the old home can have it.
	// A home that answers is believed over the survey, since a gateway may have finished a write after that.
	if !s.rulesOut(ref) || s.reaches(home) && s.waited < divertAfter {
		shards = append(shards, home)
	}
	switch {
	case s.whole != nil:
		shards = append(shards, s.whole.StandIns(ref.MinTime)...)
	case s.partial != nil: // An awaited shard may have stood in, or may yet for a gateway that is cut off with it.
		shards = slices.Concat(shards, s.partial.StandIns(ref.MinTime), s.partial.awaited)
	}
	return shards
}

// expectsAnswerOf reports whether a shard is in reach, and has been able to answer the survey.
func (s *sight) expectsAnswerOf(shard line.ShardID) bool {
	return s.reaches(shard) && (s.whole != nil || s.partial == nil || !slices.Contains(s.partial.awaited, shard))
}

// rulesOut reports whether the survey shows that no shard had a batch.
func (s *sight) rulesOut(ref line.BatchRef) bool {
	return s.whole != nil && s.before != (settings.Revision{}) && !s.whole.MayHave(ref.MinTime) && !s.restore.MayBring(ref.MinTime)
}

// awaitsSurvey reports whether a survey has only just begun. Waiting for it spares every shard the question.
func (s *sight) awaitsSurvey() bool {
	const patience = 500 * time.Millisecond
	return s.whole == nil && s.partial != nil && time.Since(s.partial.began) < patience
}

// awaitsRestore reports whether a batch that no shard has may be in a backup that is being restored.
func (s *sight) awaitsRestore(ref line.BatchRef) bool {
	return s.before != (settings.Revision{}) && s.restore.MayBringFrom(s.before, ref.MinTime)
}

func (s *sight) reaches(shard line.ShardID) bool {
	return s.layout.TwoMachines(s.layout.Shards[shard].Members, s.links.Alive)
}
