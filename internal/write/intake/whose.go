package intake

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// One key and body are one request within a dataset and tenant, whatever name or token carried them. So when a sender's alias
// or role has moved, a batch with its IDs in the earlier dataset may be that of a sender that stayed. It counts as a
// first try only if it shows whose it is. Likewise a tenant's, from when IDs did not cover the tenant.

// aliasSign tells an alias from the roles in a mark.
const aliasSign = "="

// markOf returns the field that says by which alias or roles a job's batches come, or else none.
func markOf(j *job, f form, known settings.Set) line.Field {
	if f.via == "" || f.unmarked {
		return line.Field{}
	}
	writing := settings.Without(j.roles, func(role string) bool { return !settings.AccessOf(known, role).MayWrite(f.dataset) })
	if len(writing) == 0 {
		return line.Field{Name: pushed.ViaField, Value: f.via}
	}
	return line.Field{Name: pushed.ViaField, Value: strings.Join(writing, " ")}
}

// ownTest returns the IsOwn of a keyed request in an earlier form, or nil if any batch with its IDs will do. tries has all its earlier divisions.
func ownTest(f, present form, tries []division) func(own, stored []line.Record, arrival int64) bool {
	if f.sharedKeys && f.tenant != "" {
		return func(own, stored []line.Record, _ int64) bool { return f.isTenantOf(own, stored) }
	} else if f.via == "" || f.dataset == present.dataset {
		return nil
	}
	return func(_, stored []line.Record, arrival int64) bool {
		ends := []line.Record{stored[0], stored[len(stored)-1]}
		for _, r := range ends {
			if via, marked := r.Field(pushed.ViaField); marked {
				return slices.ContainsFunc(strings.Fields(via), func(name string) bool { return slices.Contains(strings.Fields(f.via), name) })
			}
		}
		if deletion.IsBlank(&ends[0]) && deletion.IsBlank(&ends[1]) { // Deleted lines must not come back.
			return true
		}
		return slices.ContainsFunc(tries, func(d division) bool { return d.form.unmarked && d.form.dataset == f.dataset && arrival < d.end.At })
	}
}

// isTenantOf reports whether each stored line that is left has the tenant's field, as it was sent or as the rules left it.
func (d destination) isTenantOf(own, stored []line.Record) bool {
	for i := range stored {
		want, _ := own[i].Field(tenantField)
		if got, _ := stored[i].Field(tenantField); got != want && got != d.tenant && !deletion.IsBlank(&stored[i]) {
			return false
		}
	}
	return true
}
