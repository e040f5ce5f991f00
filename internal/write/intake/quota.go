package intake

import (
	"context"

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
