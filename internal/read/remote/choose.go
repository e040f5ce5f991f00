package remote

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// ErrForbidden refuses a cluster, or a dataset in one, that the caller may not read.
var ErrForbidden = settings.ErrClusterDenied

// Choice is the clusters of one call.
type Choice struct {
	// Self is this cluster's name, and Local says whether it is chosen.
	Self  string
	Local bool
	// Remotes are in order of name.
	Remotes []*Remote
}

// Remote is another cluster, as one call may read it.
type Remote struct {
	Name string
	// Shards is how many it had when it was last heard, or else 1.
	Shards int

	link       *link
	identities *identities
	// The call reads every dataset that the remote's token may, or else those listed.
	allDatasets, namesDatasets bool
	datasets                   line.DatasetList
}

// Choose reads the values of a call's parameter "cluster". datasets are those that the caller has named, if any.
func (s *Set) Choose(known settings.Set, asked []string, access settings.Access, datasets []string) (Choice, error) {
	clusters := known.Clusters()
	choice := Choice{Self: clusters.Name(), Local: len(asked) == 0}
	if choice.Local {
		return choice, nil
	}
	names, err := clusters.Choose(access, asked...)
	if err != nil {
		return Choice{}, err
	}
	var heard *identities
	for _, name := range names {
		if name == choice.Self {
			choice.Local = true
			continue
		}
		if s == nil {
			return Choice{}, errors.New("this gateway reaches no other cluster")
		}
		if heard == nil {
			heard = s.newIdentities()
		}
		r := &Remote{Name: name, link: s.link(name, clusters.Remotes[name]), identities: heard}
		if err := errors.Join(r.limitTo(access.At(name), datasets), heard.addLink(r.link)); err != nil {
			return Choice{}, err
		}
		r.Shards = max(1, r.link.shardCount())
		choice.Remotes = append(choice.Remotes, r)
	}
	return choice, nil
}

func (r *Remote) limitTo(access settings.Access, named []string) error {
	if unread := settings.Without(named, access.MayRead); len(unread) > 0 {
		return fmt.Errorf("%w: in the cluster %s you may read no dataset named %.80q", ErrForbidden, r.Name, unread[0])
	}
	switch {
	case len(named) > 0:
		r.datasets, r.namesDatasets = line.ListDatasets(named...), true
	case access.All:
		r.allDatasets = true
	default:
		r.datasets = line.ListDatasets(access.Read...)
	}
	return nil
}

// Names returns those of the chosen clusters, sorted.
func (c Choice) Names() (names []string) {
	if c.Local {
		names = append(names, c.Self)
	}
	for _, r := range c.Remotes {
		names = append(names, r.Name)
	}
	slices.Sort(names)
	return names
}

// Equal reports whether two choices read the same datasets in the same clusters.
func (c Choice) Equal(other Choice) bool {
	return c.Self == other.Self && c.Local == other.Local && slices.EqualFunc(c.Remotes, other.Remotes, func(a, b *Remote) bool {
		return a.link == b.link && a.allDatasets == b.allDatasets && a.datasets == b.datasets
	})
}

// identities holds one answer to one name for each cluster, and one cluster for each name. Else it would have lines twice, or lack some.
type identities struct {
	own string

	mu    sync.Mutex
	names map[string]string // by the cluster's ID
}

func (s *Set) newIdentities() *identities {
	own, _ := s.config.Current()
	return &identities{own: own, names: map[string]string{}}
}

func (h *identities) add(name, id string) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if id == h.own {
		return fmt.Errorf("the remote %s leads back to this cluster: correct its urls in the settings", name)
	}
	for otherID, other := range h.names {
		if other == name && otherID != id {
			return fmt.Errorf("the urls of the remote %s lead to two different clusters: correct them in the settings", name)
		}
		if other != name && otherID == id {
			return fmt.Errorf("the remotes %s and %s are one cluster: remove one from the settings", min(name, other), max(name, other))
		}
	}
	h.names[id] = name
	return nil
}

// addLink adds what a link's gateways have last said.
func (h *identities) addLink(l *link) error {
	for _, id := range l.clusterIDs() {
		if err := h.add(l.name, id); err != nil {
			return err
		}
	}
	return nil
}
