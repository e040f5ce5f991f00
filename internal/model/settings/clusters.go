package settings

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/shardlight/shardlight/api"
)

const (
	clustersKind = "clusters"
	// Every gateway probes every URL of every remote.
	maxRemotes, maxRemoteURLs = 16, 8
	// unnamedCluster is the name of a cluster whose settings give it none.
	unnamedCluster = "local"
	// EveryCluster, as a choice of clusters, stands for all that the caller may read.
	EveryCluster = "*"
)

var clusters = register(Kind[Clusters]{Name: clustersKind, Shape: Whole, Check: checkClusters})

// Clusters names this cluster, and the others that its reads may span.
type Clusters struct {
	Self    string            `json:"self,omitempty" yaml:"self,omitempty"`
	Remotes map[string]Remote `json:"remotes,omitempty" yaml:"remotes,omitempty"`
}

// Remote says how to reach another cluster's gateways. The files are in each gateway's --remotes-dir.
type Remote struct {
	URLs      []string `json:"urls" yaml:"urls,flow"`
	TokenFile string   `json:"token_file,omitempty" yaml:"token_file,omitempty"`
	CAFile    string   `json:"ca_file,omitempty" yaml:"ca_file,omitempty"`
}

// Clusters returns the section as it was given.
func (s Set) Clusters() Clusters {
	c, _ := clusters.Get(s, clustersKind)
	return c
}

// Name returns this cluster's.
func (c Clusters) Name() string { return cmp.Or(c.Self, unnamedCluster) }

// RemoteNames are sorted.
func (c Clusters) RemoteNames() []string { return slices.Sorted(maps.Keys(c.Remotes)) }

// NamesClusters reports whether any setting names a cluster, which a member below shardmap.VersionRemotes would overlook.
func (s Set) NamesClusters() bool {
	c := s.Clusters()
	return c.Self != "" || len(c.Remotes) > 0 ||
		slices.ContainsFunc(Roles.values(s), func(r Role) bool { return len(r.Clusters) > 0 }) ||
		slices.ContainsFunc(s.Alerts(), func(a Alert) bool { return a.Cluster != "" }) ||
		slices.ContainsFunc(searches.values(s), func(saved api.SavedSearch) bool { return saved.Cluster != "" })
}

// ErrClusterDenied refuses a cluster that the caller may not read.
var ErrClusterDenied = errors.New("access is denied")

// Choose returns the clusters that some lists such as "eu,us" name, sorted. With no name, that is this cluster.
// Somebody who may not read them all gets the same refusal for a name that is forbidden and one that is unknown.
func (c Clusters) Choose(access Access, lists ...string) (chosen []string, _ error) {
	readable := append(Without(c.RemoteNames(), func(name string) bool { return !access.MayAsk(name) }), c.Name())
	for _, name := range strings.FieldsFunc(strings.Join(lists, ","), func(r rune) bool { return r == ',' || r == ' ' }) {
		switch {
		case name == EveryCluster:
			chosen = append(chosen, readable...)
		case slices.Contains(readable, name):
			chosen = append(chosen, name)
		case access.All:
			slices.Sort(readable)
			return nil, fmt.Errorf("there is no cluster %.80q; the clusters are: %s", name, strings.Join(readable, ", "))
		default:
			return nil, fmt.Errorf("%w: you may read no cluster named %.80q", ErrClusterDenied, name)
		}
	}
	if chosen == nil {
		return []string{c.Name()}, nil
	}
	slices.Sort(chosen)
	return slices.Compact(chosen), nil
}

// checkChoice refuses the clusters of a role's alert rule or saved search, unless the role may read them.
func checkChoice(all Set, role, list string) error {
	const maxBytes = 1200
	if len(list) > maxBytes {
		return fmt.Errorf("its list of clusters may have %d bytes", maxBytes)
	}
	_, err := all.Clusters().Choose(AccessOf(all, role), list)
	if errors.Is(err, ErrClusterDenied) {
		return fmt.Errorf("the role %s may not read every cluster of %.80q", role, list)
	}
	return err
}

var (
	clusterName = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)
	plainName   = regexp.MustCompile(`^\w[\w.-]{0,127}$`)
)

// CheckClusterName refuses what cannot be a cluster's name.
func CheckClusterName(name string) error {
	if !clusterName.MatchString(name) {
		return fmt.Errorf("a cluster's name is 1 to 63 small letters, digits or characters from _-, and starts with a letter or a digit: %.80q is none", name)
	}
	return nil
}

// CheckRemoteFile refuses a name that could lead out of the directory of --remotes-dir.
func CheckRemoteFile(name string) error {
	if !plainName.MatchString(name) {
		return fmt.Errorf("%.200q is not the plain name of a file in the gateways' --remotes-dir, such as us.token", name)
	}
	return nil
}

// remoteError is a mistake in one remote's entry.
type remoteError struct {
	name string
	error
}

func (e remoteError) Error() string { return fmt.Sprintf("the remote %.80s: %v", e.name, e.error) }

// linesOfRemotes leaves a section of the wrong shape to checkShape.
func linesOfRemotes(section *yaml.Node) map[string]int {
	lines := map[string]int{}
	keys, _ := pairsOf(section, "")
	for _, key := range keys {
		remotes, _ := pairsOf(key.value, "")
		for _, remote := range remotes {
			lines[remote.key.Value] = remote.key.Line
		}
	}
	return lines
}

// lineOfRemote returns the line of the remote that an error is about, if it is about one.
func (f *File) lineOfRemote(err error, otherwise int) int {
	if bad, ok := errors.AsType[remoteError](err); ok {
		return cmp.Or(f.remoteLines[bad.name], otherwise)
	}
	return otherwise
}

func checkClusters(_ Set, _ string, c Clusters) error {
	switch {
	case c.Self == "" && len(c.Remotes) == 0:
		return nil
	case c.Self == "":
		return errors.New("clusters needs self, which is this cluster's name in answers")
	case len(c.Remotes) > maxRemotes:
		return fmt.Errorf("there may be %d remotes", maxRemotes)
	}
	listedBy := map[string]string{}
	for _, name := range c.RemoteNames() {
		if name == c.Self {
			return remoteError{name, errors.New("that is this cluster's own name")}
		}
		if err := cmp.Or(CheckClusterName(name), c.Remotes[name].check(name, listedBy)); err != nil {
			return remoteError{name, err}
		}
	}
	return CheckClusterName(c.Self)
}

// check adds the remote's hosts to listedBy.
func (r Remote) check(name string, listedBy map[string]string) error {
	if len(r.URLs) == 0 || len(r.URLs) > maxRemoteURLs {
		return fmt.Errorf("it needs the urls of 1 to %d of its gateways", maxRemoteURLs)
	}
	for _, text := range r.URLs {
		u, err := url.Parse(text)
		switch {
		case err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil || strings.ContainsAny(text, "?#"):
			return errors.New("each URL must be like https://HOST:7480, with no password, ? or #")
		case u.Scheme == "http" && (r.TokenFile != "" || r.CAFile != ""):
			return errors.New("with a token_file or a ca_file, each URL must start with https://")
		}
		place := strings.ToLower(u.Host) + strings.TrimRight(u.Path, "/")
		if other, taken := listedBy[place]; taken {
			return fmt.Errorf("%s is already listed for %s", text, other)
		}
		listedBy[place] = name
	}
	for _, file := range []string{r.TokenFile, r.CAFile} {
		if err := CheckRemoteFile(file); file != "" && err != nil {
			return err
		}
	}
	return nil
}
