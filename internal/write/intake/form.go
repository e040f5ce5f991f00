package intake

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// form is all that the settings put into a request's IDs, but for the rules.
type form struct {
	destination
	// sharedKeys leaves the tenant and the sender out of them, as members before cluster version 4 do.
	sharedKeys bool
}

// isEvidenceFor reports whether a batch of an earlier form may count as the first try of a request. IDs that leave out
// the tenant are also those of a sender that has none, whose lines in one dataset must not stand for lines in another.
func (f form) isEvidenceFor(present form) bool {
	return f.dataset == present.dataset || f.tenant == "" || !f.sharedKeys
}

// formUnder returns the form that some settings give a job.
func (s *Service) formUnder(ctx context.Context, book *rulebook, j *job) (f form, err error) {
	f = form{j.destination, !book.upgraded}
	if book.settings.Sum() != j.directedBy {
		f.destination, err = chooseDataset(book.settings, s.config.Access(ctx), j.named)
	}
	return f, err
}

// pastForms follows one sender's form back through the changes of the settings.
type pastForms struct {
	form
	named naming
	// resolved is the dataset of the name that the sender gave. oneDataset says that there is only the default one.
	resolved   string
	oneDataset bool
	// writes has the datasets of each of the sender's roles. It is nil for a sender that may write any.
	writes map[string][]string
}

func (s *Service) pastForms(ctx context.Context, known settings.Set, named naming, present form) *pastForms {
	p := &pastForms{form: present, named: named, resolved: present.dataset, oneDataset: !known.HasOtherDatasets()}
	if named == (naming{}) && !s.config.Access(ctx).All {
		p.writes = map[string][]string{}
		for _, role := range s.config.Roles(ctx) {
			p.writes[role] = settings.AccessOf(known, role).Write
		}
	}
	return p
}

// undo goes back past one change. If the sender would have been refused then, the form stays as it is.
func (p *pastForms) undo(change *settings.EarlierRules) {
	p.sharedKeys = p.sharedKeys || change.SharedKeys
	if p.named == (naming{}) {
		p.undoRoles(change.Writes)
		return
	}
	for _, dataset := range change.Names {
		p.oneDataset = p.oneDataset && dataset == line.DefaultDataset
	}
	p.oneDataset = p.oneDataset || change.OneDataset
	p.resolved = cmp.Or(change.Names[cmp.Or(p.named.parameter, p.named.header)], p.resolved)
	p.destination = p.named.leadsTo(p.resolved, p.oneDataset)
}

func (p *pastForms) undoRoles(earlier map[string][]string) {
	var all []string
	for role := range p.writes {
		if datasets, changed := earlier[role]; changed {
			p.writes[role] = datasets
		}
		all = append(all, p.writes[role]...)
	}
	slices.Sort(all)
	if len(all) > 0 {
		p.dataset = unnamedDataset(settings.Access{Write: slices.Compact(all)})
	}
}
