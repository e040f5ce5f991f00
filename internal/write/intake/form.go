package intake

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// form is all that the settings put into a request's batches, but for the rules.
type form struct {
	destination
	// sharedKeys leaves the tenant and the sender out of their IDs, as members before cluster version 4 do.
	sharedKeys bool
	// via is the alias or the roles that led to the dataset. unmarked says that its batches do not record that, as before version 5.
	via      string
	unmarked bool
	// formerFields leaves out those that gateways before version 5 did not find, and that rules may go by.
	formerFields bool
}

// formAt returns the form that members of a cluster version give a job, on its way to a destination.
func (j *job) formAt(version shardmap.ClusterVersion, to destination) form {
	f := form{destination: to, sharedKeys: version < shardmap.FourthClusterVersion}
	if j.named.parameter != "" && j.named.parameter != to.dataset {
		f.via = aliasSign + j.named.parameter
	} else if len(j.roles) > 0 {
		f.via = strings.Join(j.roles, " ")
	}
	f.unmarked = f.via != "" && version < shardmap.FifthClusterVersion
	return f
}

// mayBeAnothersThan reports whether a refusal that is remembered under an earlier form may be that of a sender which has not moved with this one.
func (f form) mayBeAnothersThan(present form) bool {
	return f.dataset != present.dataset && (f.unmarked || f.sharedKeys && f.tenant != "")
}

// scopedByWay returns a name that no sender shares which goes to another dataset, or by another alias or role.
func (f form) scopedByWay(name string) string {
	if f.via == "" || f.unmarked {
		return f.scoped(name)
	}
	return f.scoped(name) + " by " + f.via
}

// formUnder returns the form that some settings give a job.
func (s *Service) formUnder(ctx context.Context, book *rulebook, j *job) (_ form, err error) {
	to := j.destination
	if book.settings.Sum() != j.directedBy {
		to, err = chooseDataset(book.settings, s.config.Access(ctx), j.named)
	}
	return j.formAt(book.version, to), err
}

func (s *Service) stillHasForm(ctx context.Context, j *job, f form) bool {
	book, err := s.rulebook()
	if err != nil {
		return false
	}
	now, err := s.formUnder(ctx, book, j)
	return err == nil && now.destination == f.destination
}

// directingRoles returns those of a sender's roles by which the settings can choose its dataset, sorted.
func (s *Service) directingRoles(ctx context.Context, named naming) []string {
	if named != (naming{}) || s.config.Access(ctx).All {
		return nil
	}
	roles := settings.Without(s.config.Roles(ctx), settings.IsBuiltinRole)
	slices.Sort(roles)
	return roles
}

// pastForms follows one sender's form back through the changes of the settings.
type pastForms struct {
	form
	job     *job
	version shardmap.ClusterVersion
	// resolved is the dataset of the name that the sender gave. oneDataset says that there is only the default one.
	resolved   string
	oneDataset bool
	// writes has the datasets of each of the sender's roles. It is nil unless those choose its dataset.
	writes map[string][]string
}

func (s *Service) pastForms(ctx context.Context, book *rulebook, j *job, present form) *pastForms {
	p := &pastForms{form: present, job: j, version: book.version, resolved: present.dataset, oneDataset: !book.settings.HasOtherDatasets()}
	if len(j.roles) > 0 {
		p.writes = map[string][]string{}
		for _, role := range s.config.Roles(ctx) {
			p.writes[role] = settings.AccessOf(book.settings, role).Write
		}
	}
	return p
}

// formerForms returns the others in which gateways may still remember a refusal of a job, newest first.
func (s *Service) formerForms(ctx context.Context, n *namer) (forms []form) {
	book, err := s.rulebook()
	if err != nil || n.key != "" || len(book.earlier) == 0 {
		return nil
	}
	past := s.pastForms(ctx, book, n.job, n.present)
	for i := 0; i < len(book.earlier) && time.Since(time.Unix(0, book.earlier[i].Until)) < mergeTime; i++ {
		past.undo(&book.earlier[i].EarlierRules)
		_, exists := settings.Datasets.Get(book.settings, past.dataset)
		if exists && past.form != n.present && !slices.Contains(forms, past.form) && !past.mayBeAnothersThan(n.present) {
			forms = append(forms, past.form)
		}
	}
	return forms
}

// undo goes back past one change. If the sender would have been refused then, its destination stays as it is.
func (p *pastForms) undo(change *settings.EarlierRules) {
	if change.SharedKeys {
		p.version = shardmap.ThirdClusterVersion
	} else if change.SharedNames {
		p.version = min(p.version, shardmap.FourthClusterVersion)
	}
	if named := p.job.named; named == (naming{}) {
		p.undoRoles(change.Writes)
	} else {
		p.undoNames(named, change)
	}
	p.form = p.job.formAt(p.version, p.destination)
}

func (p *pastForms) undoNames(named naming, change *settings.EarlierRules) {
	for _, dataset := range change.Names {
		p.oneDataset = p.oneDataset && dataset == line.DefaultDataset
	}
	p.oneDataset = p.oneDataset || change.OneDataset
	p.resolved = cmp.Or(change.Names[cmp.Or(named.parameter, named.header)], p.resolved)
	p.destination = named.leadsTo(p.resolved, p.oneDataset)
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
