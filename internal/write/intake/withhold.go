package intake

import (
	"context"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// maxOverQuotaBytes bounds the chunks that wait in awaitQuotas, since they hold memory that every sender needs. One dataset gets half.
const maxOverQuotaBytes = 16 << 20

// maxReportedBytes bounds the files' names in a refusal.
const maxReportedBytes = 512 << 10

// writeWithinQuotas saves a division once its datasets' quotas allow. If its retry will be recognised, the lines for those with room go first.
// A part's IDs depend on the plan and not on which other parts are written, so writing it again stores nothing twice.
func (s *Service) writeWithinQuotas(ctx context.Context, book *rulebook, p piece, d division) error {
	j := p.job
	if j == nil { // It finishes another request's write.
		j = &job{destination: p.fixed, quotaTerms: quotaTerms{queued: true, habits: new(habits)}}
	}
	over := s.holdingQuotas(book, j, d)
	if len(over) == 0 {
		return s.writePlanned(ctx, book, p, d)
	}
	free := d
	free.request.Parts = slices.DeleteFunc(slices.Clone(d.request.Parts), func(part ingest.Part) bool {
		return slices.Contains(over, book.datasets[fateIn(part.Dataset)])
	})
	if len(free.request.Parts) > 0 && (d.request.Digest != nil || p.remembered) {
		if err := s.writePlanned(ctx, book, p, free); err != nil {
			return err
		}
	}
	s.settleQuota(j, 0) // Its own dataset's senders are not to wait with it.
	if dataset, err := s.awaitQuotas(ctx, j, d, over); err != nil {
		j.overQuota = &api.OverQuota{Dataset: dataset, Files: d.sharesOfFiles(book, over)}
		return ingest.Unsent{Err: err}
	}
	return s.writePlanned(ctx, book, p, d)
}

// holdingQuotas returns the datasets for whose quotas a division must wait.
func (s *Service) holdingQuotas(book *rulebook, j *job, d division) []string {
	var datasets []string
	for _, part := range d.request.AllParts() {
		if len(part.Records) > 0 {
			datasets = append(datasets, book.datasets[fateIn(part.Dataset)])
		}
	}
	if j.habits != nil {
		j.habits.note(datasets)
	}
	passed := ""
	if j.queued {
		passed = j.dataset
	}
	over := slices.DeleteFunc(datasets, func(dataset string) bool { return dataset == passed || !s.isOverQuota(dataset) })
	if len(over) > 0 && !j.canSetAside && j.habits != nil && s.hasRoomElsewhere(j.habits, passed) {
		j.overdrawn = append(j.overdrawn, over...)
		return nil
	}
	return over
}

// hasRoomElsewhere reports whether a sender mixes datasets, one of which has room, or has just let it pass.
func (s *Service) hasRoomElsewhere(sender *habits, passed string) bool {
	_, behind := sender.recent()
	return slices.ContainsFunc(behind, func(dataset string) bool { return dataset == passed || !s.isOverQuota(dataset) })
}

// awaitQuotas holds a chunk back until each of some datasets has had room, or returns the one that has none.
func (s *Service) awaitQuotas(ctx context.Context, j *job, d division, datasets []string) (over string, _ error) {
	bytes := min(tallyOf(&d.chunk).weight, maxOverQuotaBytes/2)
	for _, dataset := range datasets {
		if j.impatient || !s.overQuota.take(dataset, bytes, maxOverQuotaBytes/2, maxOverQuotaBytes) {
			return dataset, errOverQuota(dataset, s.quotaOf(dataset))
		}
		_, err := s.awaitQuota(ctx, dataset, 0)
		s.overQuota.give(dataset, bytes)
		if err != nil {
			return dataset, err
		}
	}
	return "", nil
}

// sharesOfFiles returns how much of the chunk each file has for some datasets. It goes by the lines as they came, which their sender knows.
func (d *division) sharesOfFiles(book *rulebook, datasets []string) map[string]float64 {
	each, _ := d.plan.eachFate(len(d.chunk.Records)) // The plan is the chunk's.
	shares, whole, nameBytes := map[string]float64{}, float64(tallyOf(&d.chunk).weight), 0
	weights := map[string]int{}
	for i, f := range each {
		if f != dropped && slices.Contains(datasets, book.datasets[f]) {
			file, _ := d.chunk.Records[i].Field(api.FileField)
			weights[file] += tallyOfRecord(&d.chunk, i).weight
		}
	}
	for file, weight := range weights {
		nameBytes += len(file) + framingBytes
		if nameBytes <= maxReportedBytes {
			shares[strings.Clone(file)] = float64(weight) / whole // The chunk's memory is freed before the reply.
		}
	}
	return shares
}
