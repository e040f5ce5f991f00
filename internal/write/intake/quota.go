package intake

import (
	"context"
	"fmt"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// quotaOf returns the quota of a dataset, whose name may be empty.
func (s *Service) quotaOf(dataset string) settings.Quota {
	layout := s.config.Map()
	if layout == nil {
		return settings.Quota{}
	}
	d, _ := settings.Datasets.Get(layout.Settings, dataset)
	return d.Quota
}

// awaitQuota holds a sender back while its dataset is over its quota, and charges it that many bytes.
// The sender holds no memory meanwhile, so nobody else waits for it.
func (s *Service) awaitQuota(ctx context.Context, dataset string, bytes int) (charged int, err error) {
	quota := func() settings.Quota { return s.quotaOf(dataset) }
	if quota().IsZero() {
		return 0, nil
	}
	if err := s.config.Meter.await(ctx, dataset, quota, bytes); err != nil {
		return 0, err
	}
	return bytes, nil
}

// isOverQuota reports whether a sender would have to wait in awaitQuota.
func (s *Service) isOverQuota(dataset string) bool {
	quota := s.quotaOf(dataset)
	return !quota.IsZero() && s.config.Meter.charge(dataset, quota, 0) > 0
}

// settleQuota makes a job's dataset pay so many bytes for it in all. A request that is refused costs nothing, since it will come again.
func (s *Service) settleQuota(j *job, bytes int) {
	if j.dataset != "" {
		s.config.Meter.charge(j.dataset, s.quotaOf(j.dataset), bytes-j.quotaCharged)
		j.quotaCharged = bytes
	}
}

// maxOverQuotaBytes bounds the chunks that wait in awaitOtherQuotas, since they hold memory that every sender needs. One dataset gets half.
const maxOverQuotaBytes = 16 << 20

// awaitOtherQuotas holds a chunk back while a dataset to which the rules send some of it is over its quota.
func (s *Service) awaitOtherQuotas(ctx context.Context, d division) error {
	for dataset := range d.routed {
		if !s.isOverQuota(dataset) {
			continue
		}
		bytes := 0
		for _, part := range d.request.Parts {
			for _, size := range part.Sizes {
				bytes = min(bytes+size, maxOverQuotaBytes/2)
			}
		}
		if !s.overQuota.take(dataset, bytes, maxOverQuotaBytes/2, maxOverQuotaBytes) {
			return fmt.Errorf("the dataset %s is over its quota of %v", dataset, s.quotaOf(dataset))
		}
		_, err := s.awaitQuota(ctx, dataset, 0)
		s.overQuota.give(dataset, bytes)
		if err != nil {
			return err
		}
	}
	return nil
}

// chargeDatasets divides a saved job's bytes among the datasets, by the sizes of their lines. Those that were dropped cost nothing.
func (s *Service) chargeDatasets(j *job, bytes int) {
	share := func(t tally) int { return bytes * t.weight / max(j.all.weight, 1) }
	own, ownBytes := j.all.lines-j.dropped.lines, bytes-share(j.dropped)
	for dataset, routed := range j.routed {
		own, ownBytes = own-routed.lines, ownBytes-share(routed)
		s.config.Meter.charge(dataset, s.quotaOf(dataset), share(routed))
		s.config.Meter.saved(dataset, routed.lines, share(routed))
	}
	s.settleQuota(j, ownBytes)
	s.config.Meter.saved(j.dataset, own, ownBytes)
}
