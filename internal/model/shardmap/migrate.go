package shardmap

import (
	"cmp"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// oldSettings are the fields in which maps of formats 1 and 2 have their settings.
type oldSettings struct {
	revoked   []string
	retention settings.Retention
	rates     []oldRate
	// These are the times of the last changes. Format 1 has neither.
	retentionSet, ratesSet int64
}

type oldRate struct {
	name string
	rate settings.Rate
}

func (o *oldSettings) Walk(c *pb.Codec) {
	pb.Strings(c, 6, &o.revoked)
	pb.Int(c, 7, &o.retention)
	pb.Int(c, 11, &o.retentionSet)
	pb.List(c, 17, &o.rates, func(c *pb.Codec, r *oldRate) {
		pb.String(c, 1, &r.name)
		pb.Uint(c, 2, &r.rate)
	})
	pb.Int(c, 18, &o.ratesSet)
}

// migrate completes a map that was decoded from the body of an earlier format. Each member does
// that for itself, so the revisions must rank a member that missed a change below one that saw it.
func (m *Map) migrate(body []byte) error {
	var old oldSettings
	err := pb.Decode(body, &old)
	var entries []settings.Entry
	add := func(at int64, e settings.Entry) {
		e.Revision.At = at
		entries = append(entries, e)
	}
	add(cmp.Or(old.retentionSet, int64(m.Version)), settings.Datasets.Put(settings.DefaultDataset, settings.Dataset{Retention: old.retention}))
	add(old.ratesSet, settings.Rates.Remove("")) // A rate that was removed left no tombstone of its own.
	for _, r := range old.rates {
		add(old.ratesSet, settings.Rates.Put(r.name, r.rate))
	}
	for _, id := range old.revoked {
		add(0, settings.Revoked.Put(id, struct{}{}))
	}
	m.ClusterVersion, m.Settings = VersionSettings, settings.Of(entries...)
	return err
}
