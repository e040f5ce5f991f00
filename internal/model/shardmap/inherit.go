package shardmap

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// GivesUpArchive reports whether the archive may be changed before the shard has recovered from it. That ends with the acknowledgement.
func (s Shard) GivesUpArchive() bool {
	return s.InDoubt() && s.LastDoubt().Kind == DoubtLostArchive
}

// GivesUpSegments reports whether the shard's replicas may take lost cold segments out of the catalog. That ends with the acknowledgement.
func (s Shard) GivesUpSegments() bool {
	return s.InDoubt() && s.LastDoubt().Kind == DoubtLostSegments
}

// GivesUpHistory reports whether the shard's replicas may end an era. So each loss takes an operator's word of its own.
func (s Shard) GivesUpHistory(era uint64) bool {
	last := s.LastDoubt()
	return s.InDoubt() && last.Kind == DoubtLostHistory && last.Era == era
}

// Succeeds reports whether the cluster has recovered from the archive of the one whose map is old, and not the other way round.
func (m *Map) Succeeds(old *Map) bool {
	recovered := func(m *Map) int64 {
		if len(m.Shards) > 0 {
			return m.Shards[0].RecoverBefore
		}
		return 0
	}
	return m.Created == old.Created && recovered(m) > recovered(old)
}

// MayInherit returns why a cluster that holds no lines cannot take the place of the one whose map is old.
func (m *Map) MayInherit(old *Map, now int64) error {
	switch {
	case m.Settings.HasArchive():
		return errors.New("this cluster has an archive of its own")
	case len(m.Growths) > 0 || len(m.Deletions) > 0:
		return errors.New("this cluster has had shards added or lines deleted; start a new one")
	}
	for name, d := range old.Settings.EachDataset {
		number := line.DatasetNamed(name)
		allowed := old.HorizonOf(number)
		if d.Retention > 0 {
			allowed = max(allowed, HorizonAt(now, time.Duration(d.Retention)))
		}
		if m.HorizonOf(number) > allowed { // A horizon never goes back.
			return fmt.Errorf("this cluster has had a shorter retention for the dataset %s, which would delete the archive's lines; start a new one, with no retention", name)
		}
	}
	return nil
}

// Inherit takes over the shards, settings and deletes of the cluster whose map is old. added are the shards that m has fewer.
// Each batch keeps its home, so any shards that m has more become a growth.
func (m *Map) Inherit(old *Map, added []Shard, inherited settings.Set, doubt Doubt) {
	m.Shards = slices.Concat(m.Shards, added)
	m.mergeCommon(old)
	m.Settings, m.Created, m.OldLossNoted = inherited, old.Created, old.HasAcceptedLoss()
	m.Growths = old.Growths
	if more := len(m.Shards) > len(old.Shards); more && old.LastGrowth().Open() {
		m.Growths = append(slices.Clone(old.Growths), Growth{Before: len(old.Shards), After: len(m.Shards)})
	} else if more {
		unfinished := old.LastGrowth()
		unfinished.After = len(m.Shards)
		m.setGrowth(unfinished)
	}
	for i, former := range old.Shards {
		s := m.Shards[i].Question(doubt)
		s.RecoverBefore, s.Strayed = doubt.Until, max(former.Strayed, old.unsurveyedUntil(&former))
		s.Fence = Fence{Shards: old.Searched(), Step: former.Fence.Step}
		m.Shards[i] = s
	}
}

// EndRecoveries is for a cluster that gives up its archive, in which its replicas could never find their lines.
func (m *Map) EndRecoveries() {
	for i := range m.Shards {
		if s := &m.Shards[i]; s.RecoverBefore != 0 {
			s.nextEpoch()
			s.RecoverBefore = 0
		}
	}
}
