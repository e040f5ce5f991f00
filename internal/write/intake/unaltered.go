package intake

import (
	"reflect"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// changeToCross returns the change from before which a chunk's receipt must be looked for, or zero if there is none.
//
// That is usually the last. But a change that was made beside a missing shard has no survey, so no request could pass it until
// the shard returns. A chunk that such a change leaves as it was goes by the change before: any try since then has made the present batches.
func (s *Service) changeToCross(book *rulebook, p piece, chunk *ingest.Request) settings.Revision {
	change := book.change
	if p.job == nil || len(book.earlier) == 0 || s.config.Receipts.IsSurveyed(change) {
		return change
	}
	present := book.divide(*chunk, p.lots).request
	for _, earlier := range book.earlier {
		to, known := p.job.destinationBy(earlier.settings)
		if !known || !hasSameBatches(earlier.divide(p.as(to), p.lots).request, present) {
			break
		}
		change = earlier.change
		if s.config.Receipts.IsSurveyed(change) {
			break
		}
	}
	return change
}

// destinationBy returns where some settings lead any sender that has a job's words, if it may write there.
// A name that they lack is not known to have led nowhere, since adding one is no change.
func (j *job) destinationBy(all settings.Set) (_ destination, known bool) {
	to, _ := j.named.resolve(all, settings.AccessOf(all, j.roles...))
	return to, to.dataset != ""
}

func hasSameBatches(a, b ingest.Request) bool {
	return *a.Digest == *b.Digest && a.Stream == b.Stream && reflect.DeepEqual(a.AllParts(), b.AllParts())
}
