package intake

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// One key and body are one request within a dataset and tenant, whatever name or token carried them. So when a sender's alias
// or role has moved, a batch with its IDs in the earlier dataset may be that of a sender that stayed. It counts as a
// first try only if it came by this alias or role, or by one that has moved with it. Likewise a tenant's, from when IDs did not cover the tenant.
//
// A batch may not show whose it is. To store the request would then repeat a true retry or undo a delete, and shippers discard
// what is refused. So if nothing else tells, it counts as a retry. A stream leaves no doubt, since it is its sender's name and is part of its IDs.

func (s *Service) warnOfUnattributed() {
	s.metrics.unattributed.Do(func() {
		s.config.Log.Warn("taking a request for a retry, though the one with its key and body, from before an upgrade or a move of its alias or role, does not show who sent it")
	})
}

// shownOwners remembers whose the stored batches of one request were, since a delete may have left no sign in its other chunks.
type shownOwners struct {
	mu     sync.Mutex
	owners map[form]ingest.Owner
}

// apply gives a division what the request's batches have shown so far in its form, and notes what its own show.
func (s *shownOwners) apply(d *division) {
	whose := d.request.Whose
	if s == nil || whose == nil {
		return
	}
	key := ownerKey(d)
	d.request.PresumesAnothers = !hasStream(d) && s.note(key, ingest.UnknownOwner) == ingest.AnotherSender
	d.request.Whose = func(own, stored []line.Record, arrival int64) ingest.Owner {
		owner := whose(own, stored, arrival)
		s.note(key, owner)
		return owner
	}
}

// leavesDoubt reports whether a stored division has yet to show that it is this sender's.
func (s *shownOwners) leavesDoubt(d *division) bool {
	return s != nil && d.request.Whose != nil && !hasStream(d) && s.note(ownerKey(d), ingest.UnknownOwner) != ingest.ThisSender
}

func ownerKey(d *division) form {
	return form{destination: d.form.destination, sharedKeys: d.form.sharedKeys}
}
func hasStream(d *division) bool { return d.request.Stream != "" && !d.request.StreamIsHash }

// note returns the owner so far. This sender outranks another, who may have carried the same batches.
func (s *shownOwners) note(key form, owner ingest.Owner) ingest.Owner {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owners == nil {
		s.owners = map[form]ingest.Owner{}
	}
	if owner == ingest.ThisSender || s.owners[key] == ingest.UnknownOwner {
		s.owners[key] = owner
	}
	return s.owners[key]
}

// aliasSign tells an alias from the roles in a mark.
const aliasSign = "="

// upgradeLag is how long after the date of the upgrade to version 5 a gateway may still write batches with no mark.
// For far longer, later gateways mark even those that come by a dataset's own name, so that none is taken for such a batch.
const upgradeLag = 10 * time.Minute

// markOf returns the field that says by which alias or roles the batches come, or else none.
func (n *namer) markOf(f form) line.Field {
	if n.version < shardmap.FifthClusterVersion {
		return line.Field{}
	}
	if f.via == "" {
		if n.local || time.Since(time.Unix(0, n.settings.SeparateNamesSince().At)) > recentUpgrade {
			return line.Field{}
		}
		return line.Field{Name: pushed.ViaField, Value: aliasSign + f.dataset}
	}
	writing := settings.Without(n.roles, func(role string) bool { return !settings.AccessOf(n.settings, role).MayWrite(f.dataset) })
	if len(writing) == 0 {
		return line.Field{Name: pushed.ViaField, Value: f.via}
	}
	return line.Field{Name: pushed.ViaField, Value: strings.Join(writing, " ")}
}

// ownTest returns the Whose of a keyed request in an earlier form, or nil if any batch with its IDs will do. tries has all its earlier divisions.
func (b *rulebook) ownTest(f, present form, tries []division) func(own, stored []line.Record, arrival int64) ingest.Owner {
	if f.sharedKeys && f.tenant != "" {
		return func(own, stored []line.Record, _ int64) ingest.Owner { return f.ownerByTenant(own, stored) }
	} else if f.via == "" || f.dataset == present.dataset {
		return nil
	}
	return func(_, stored []line.Record, arrival int64) ingest.Owner {
		ends := []line.Record{stored[0], stored[len(stored)-1]}
		for _, r := range ends {
			if via, marked := r.Field(pushed.ViaField); marked {
				if slices.ContainsFunc(strings.Fields(via), func(name string) bool {
					return slices.Contains(strings.Fields(f.via), name) || b.datasetBy(name) == present.dataset
				}) {
					return ingest.ThisSender
				}
				return ingest.AnotherSender
			}
		}
		precedesMarks := slices.ContainsFunc(tries, func(d division) bool {
			until := d.end.At
			if d.end == b.settings.SeparateNamesSince() {
				until += int64(upgradeLag)
			}
			return d.form.unmarked && d.form.dataset == f.dataset && arrival < until
		})
		if precedesMarks || deletion.IsBlank(&ends[0]) && deletion.IsBlank(&ends[1]) {
			return ingest.UnknownOwner
		}
		return ingest.AnotherSender
	}
}

// markTest returns a Whose that wants just one mark, or none if that is empty.
func markTest(mark line.Field) func(own, stored []line.Record, arrival int64) ingest.Owner {
	return func(_, stored []line.Record, _ int64) ingest.Owner {
		if via, _ := stored[0].Field(pushed.ViaField); via == mark.Value {
			return ingest.ThisSender
		}
		return ingest.AnotherSender
	}
}

// datasetBy returns where an alias or a role in a mark leads now, or "".
func (b *rulebook) datasetBy(name string) string {
	access, named := settings.AccessOf(b.settings, name), naming{}
	if alias, isAlias := strings.CutPrefix(name, aliasSign); isAlias {
		access, named = settings.Access{All: true}, naming{parameter: alias}
	}
	to, _ := chooseDataset(b.settings, access, named) // It may lead nowhere.
	return to.dataset
}

// ownerByTenant goes by whether each stored line that is left has the tenant's field, as it was sent or as the rules left it.
func (d destination) ownerByTenant(own, stored []line.Record) ingest.Owner {
	owner := ingest.UnknownOwner
	for i := range stored {
		if deletion.IsBlank(&stored[i]) {
			continue
		}
		want, _ := own[i].Field(tenantField)
		if got, _ := stored[i].Field(tenantField); got != want && got != d.tenant {
			return ingest.AnotherSender
		}
		owner = ingest.ThisSender
	}
	return owner
}
