package intake

import (
	"context"
	"net/http"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// quotaTerms say how quotas hold a job back. mixing.go explains them.
type quotaTerms struct {
	// canSetAside says that its sender can go on with other requests, and impatient that it wants no wait for a quota.
	canSetAside, impatient bool
	// habits is nil if no rule names a dataset.
	habits *habits
	// queued says that it has had its turn at its own dataset's quota, before it was read.
	queued bool
	// overdrawn has the datasets whose quotas it was let past.
	overdrawn []string
	// overQuota is set if a quota got it refused.
	overQuota *api.OverQuota
}

func (s *Service) setQuotaTerms(r *http.Request, j *job) {
	if book, err := s.rulebook(); err == nil && book.routes {
		j.habits = s.habits.of(r, j)
	}
}

// queueForQuota is awaitQuota for a job that has not been read, unless it may have lines for other datasets.
func (s *Service) queueForQuota(ctx context.Context, j *job, bytes int) (err error) {
	if s.isOverQuota(j.dataset) && (j.impatient || j.habits != nil && j.habits.mayUseOthers(j.dataset)) {
		return nil
	}
	j.queued = true
	if j.impatient { // It cannot wait behind one that has just come.
		s.settleQuota(j, bytes)
		return nil
	}
	j.quotaCharged, err = s.awaitQuota(ctx, j.dataset, bytes)
	if err != nil {
		j.overQuota = &api.OverQuota{Dataset: j.dataset}
	}
	return err
}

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

// chargeDatasets divides a saved job's bytes among the datasets, by the sizes of their lines. Those that were dropped cost nothing.
func (s *Service) chargeDatasets(j *job, bytes int) {
	share := func(t tally) int { return bytes * t.weight / max(j.all.weight, 1) }
	charged := func(dataset string, bytes int) int {
		if slices.Contains(j.overdrawn, dataset) {
			s.config.Meter.overdraw(dataset, bytes)
			return 0
		}
		return bytes
	}
	own, ownBytes := j.all.lines-j.dropped.lines, bytes-share(j.dropped)
	for dataset, routed := range j.routed {
		own, ownBytes = own-routed.lines, ownBytes-share(routed)
		s.config.Meter.charge(dataset, s.quotaOf(dataset), charged(dataset, share(routed)))
		s.config.Meter.saved(dataset, routed.lines, share(routed))
	}
	s.settleQuota(j, charged(j.dataset, ownBytes))
	s.config.Meter.saved(j.dataset, own, ownBytes)
}
