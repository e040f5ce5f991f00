package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/line"
)

// safeOverlap is how far before one backup's start the next should reach. A line
// arrives up to a minute before it is saved, and gateways' clocks differ a little.
const safeOverlap = 65 * time.Second

// Coverage says, in sentences, what a set of backups leaves out.
type Coverage struct {
	// Gaps are times between two of the backups whose lines are in neither, and files that a manifest leaves out.
	Gaps []string
	// Notes are the other omissions, which may well be meant.
	Notes []string
}

// Cover works out what backups leave out, for each cluster that they came from.
func Cover(backups []*Manifest) Coverage {
	var c Coverage
	for _, m := range backups {
		if shards := m.unlisted(); len(shards) > 0 {
			c.Gaps = append(c.Gaps, fmt.Sprintf("%s: left out of the manifest in %s, since two backups were written to that one directory.", diagnose.Subject("shard", shards), m.dir))
		}
		if len(m.InDoubt) > 0 {
			c.Notes = append(c.Notes, fmt.Sprintf("%s: had a loss that nobody had acknowledged, so %s may lack saved lines.", diagnose.Subject("shard", m.InDoubt), m.dir))
		}
		if m.Restoring {
			c.Notes = append(c.Notes, fmt.Sprintf("%s was taken while a restore was unfinished, so it may lack some of that restore's lines.", m.dir))
		}
	}
	groups := byCluster(backups)
	for _, cluster := range slices.Sorted(maps.Keys(groups)) {
		c.add(groups[cluster])
	}
	return c
}

func byCluster(backups []*Manifest) map[string][]*Manifest {
	groups := map[string][]*Manifest{}
	for _, m := range backups {
		groups[m.Cluster] = append(groups[m.Cluster], m)
	}
	return groups
}

// add covers the backups of one cluster. Shards that lack the same lines share a sentence.
func (c *Coverage) add(backups []*Manifest) {
	slices.SortFunc(backups, func(a, b *Manifest) int {
		return cmp.Or(a.from().Compare(b.from()), a.Since.Compare(b.Since), a.Started.Compare(b.Started))
	})
	chains := map[line.ShardID][]*Manifest{}
	total := slices.MaxFunc(backups, func(a, b *Manifest) int { return a.Shards - b.Shards }).Shards
	for _, m := range backups {
		for _, f := range m.Files {
			chains[f.Shard] = append(chains[f.Shard], m)
		}
		for later := line.ShardID(m.Shards); int(later) < total; later++ {
			chains[later] = append(chains[later], m) // It held nothing yet, so m lacks nothing of it.
		}
	}
	var omissions []omission
	shardsOf := map[omission][]string{}
	schedules := make([]schedule, total)
	for shard := range schedules {
		schedules[shard] = scheduleOf(chains[line.ShardID(shard)], total)
	}
	for shard := range total {
		chain := chains[line.ShardID(shard)]
		for _, o := range slices.Concat(omissionsOf(chain), expiredIn(chain), schedules[shard].endsBefore(schedules)) {
			if shardsOf[o] == nil {
				omissions = append(omissions, o)
			}
			shardsOf[o] = append(shardsOf[o], strconv.Itoa(shard))
		}
	}
	for _, o := range omissions {
		subject := "Every shard"
		if len(shardsOf[o]) < total {
			subject = diagnose.Subject("shard", shardsOf[o])
		}
		if o.gap {
			c.Gaps = append(c.Gaps, subject+": "+o.text+".")
		} else {
			c.Notes = append(c.Notes, subject+": "+o.text+".")
		}
	}
}

type omission struct {
	gap  bool
	text string
}

// from returns the arrival from which the backup surely has its lines.
func (m *Manifest) from() time.Time { return laterOf(m.Since, time.Unix(0, m.Horizon)) }

// omissionsOf takes the backups that hold one shard, in order of from.
func omissionsOf(chain []*Manifest) (omissions []omission) {
	if len(chain) == 0 {
		return []omission{{text: "in none of these backups"}}
	}
	if since := slices.MinFunc(chain, func(a, b *Manifest) int { return a.Since.Compare(b.Since) }).Since; !since.IsZero() {
		omissions = append(omissions, omission{text: "no full backup is among these, so lines that arrived before " + stamp(since) + " are left out"})
	}
	reach := chain[0] // the backup that started last, so far
	for _, m := range chain {
		if !m.Started.After(reach.Started) {
			continue
		}
		overlap := reach.Started.Sub(m.Since)
		switch {
		case overlap < 0:
			omissions = append(omissions, omission{true, fmt.Sprintf("there is a gap of %v between %s and %s, so lines that arrived from %s to %s are missing",
				-overlap.Round(time.Millisecond), reach.dir, m.dir, stamp(reach.Started), stamp(m.Since))})
		case overlap < safeOverlap:
			omissions = append(omissions, omission{text: fmt.Sprintf("%s and %s overlap by only %v, so a line that took longer than that to be saved may be in neither",
				reach.dir, m.dir, overlap.Round(time.Millisecond))})
		}
		reach = m
	}
	return omissions
}

// expiredIn returns the times between a shard's backups whose lines the retention may have taken before any backup did.
func expiredIn(chain []*Manifest) (omissions []omission) {
	var reach *Manifest
	for _, m := range chain {
		if reach != nil && m.from().After(laterOf(reach.Started, m.Since)) {
			omissions = append(omissions, omission{text: fmt.Sprintf("lines that arrived from %s to %s had passed the retention when %s was taken, so they may be in none of these backups",
				stamp(laterOf(reach.Started, m.Since)), stamp(m.from()), m.dir)})
		}
		if reach == nil || m.Started.After(reach.Started) {
			reach = m
		}
	}
	return omissions
}

// schedule is when one shard's backups began.
type schedule struct {
	last, previous time.Time
	// rounds counts them since the last growth, before which a new shard has every part.
	rounds int
}

func scheduleOf(chain []*Manifest, shards int) (s schedule) {
	for _, m := range slices.SortedFunc(slices.Values(chain), func(a, b *Manifest) int { return a.Started.Compare(b.Started) }) {
		if m.Started.Equal(s.last) {
			continue
		}
		s.previous, s.last = s.last, m.Started
		if m.Shards == shards {
			s.rounds++
		}
	}
	return s
}

// isBehind reports whether the other shard has had a round more. The parts of one round may begin many hours
// apart, so times alone show that only if the other has had two backups since this one's last began.
func (s schedule) isBehind(other schedule) bool {
	if s.last.IsZero() || other.previous.IsZero() {
		return false
	}
	midway := other.previous.Add(other.last.Sub(other.previous) / 2)
	return !s.last.After(other.previous) || s.rounds < other.rounds && s.last.Before(midway)
}

// endsBefore says so if a shard has backups, and none in the last round.
func (s schedule) endsBefore(all []schedule) []omission {
	if !slices.ContainsFunc(all, s.isBehind) {
		return nil
	}
	return []omission{{text: "in none of the latest backups, so a part may be missing, and lines that arrived after " + stamp(s.last) + " are left out"}}
}

func laterOf(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }
