package settings

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
)

// Restores has the latest restore into each target, by RestoreTarget.
var Restores = register(Kind[Restore]{Name: "restores", Shape: Unlisted, Max: maxDatasets})

// RestoreTarget names the entry of a restore into a dataset, or with "", into the whole cluster.
func RestoreTarget(into string) string { return cmp.Or(into, "*") }

// Restore records that backups have been written to a target that was empty.
type Restore struct {
	// Source is as in api.Restore. Only backups with the same one may be added.
	Source string `json:"source"`
	// Unfinished has the IDs of the backups that are not yet saved whole.
	Unfinished []string `json:"unfinished,omitempty"`
	// Datasets are those that their lines go to, and Latest is those lines' latest timestamp.
	Datasets []string `json:"datasets,omitempty"`
	Latest   int64    `json:"latest,omitempty"`
	// Dates and LastDelete are as in api.Restore.
	Dates      api.BatchDates `json:"dates,omitzero"`
	LastDelete string         `json:"last_delete,omitempty"`
	// Changed is when a command last began or ended, in Unix nanoseconds.
	Changed int64 `json:"changed"`
}

// Without returns the restore once some of its backups have been finished, or given up.
func (r Restore) Without(backups []string, now int64) Restore {
	r.Unfinished = slices.DeleteFunc(slices.Clone(r.Unfinished), func(id string) bool { return slices.Contains(backups, id) })
	if len(r.Unfinished) == 0 {
		r = Restore{Source: r.Source}
	}
	r.Changed = now
	return r
}

// UnfinishedRestores returns those that are under way, or were interrupted.
func (s Set) UnfinishedRestores() (unfinished []Restore) {
	for _, e := range s.ofKind(Restores.Name) {
		if r, _ := e.decoded.(Restore); len(r.Unfinished) > 0 {
			unfinished = append(unfinished, r)
		}
	}
	return unfinished
}

// WholeRestore returns the latest restore into the whole cluster. Only such a one keeps its lines' IDs.
func (s Set) WholeRestore() Restore {
	r, _ := Restores.Get(s, RestoreTarget(""))
	return r
}

// MayBring reports whether the restore may yet write a line with that timestamp.
func (r Restore) MayBring(at int64) bool { return len(r.Unfinished) > 0 && at <= r.Latest }

// MayBringFrom reports whether the restore may yet write a receipt with that time, which was made before a change.
func (r Restore) MayBringFrom(before Revision, minTime int64) bool {
	const lateGateway = int64(time.Minute)
	arrived := min(r.Dates.Arrived, before.At+lateGateway)
	isAhead := slices.ContainsFunc(r.Dates.Ahead, func(span [2]int64) bool { return span[0] <= minTime && minTime <= span[1] })
	return r.MayBring(minTime) && (minTime <= arrived || isAhead)
}

// LastRestore returns the latest Changed of any restore, or 0.
func (s Set) LastRestore() (changed int64) {
	for _, e := range s.ofKind(Restores.Name) {
		r, _ := e.decoded.(Restore)
		changed = max(changed, r.Changed)
	}
	return changed
}

// WithoutOrphanedRestores forgets the restores into datasets that have been removed, so that their names can be used afresh.
func (s Set) WithoutOrphanedRestores(now int64) Set {
	for _, target := range Restores.Names(s) {
		if _, exists := Datasets.Get(s, target); !exists && target != RestoreTarget("") {
			s = s.With(now, Restores.Remove(target))
		}
	}
	return s
}
