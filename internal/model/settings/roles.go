package settings

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// The built-in roles, which are also the scopes of tokens.
const (
	IngestRole  = "ingest"
	SearchRole  = "search"
	MetricsRole = "metrics"
	AdminRole   = "admin"
	ProxyRole   = "proxy"
)

// IsBuiltinRole reports whether a role has a fixed meaning. The settings can only give such a role to groups, and give clusters to search.
func IsBuiltinRole(name string) bool {
	return slices.Contains([]string{IngestRole, SearchRole, MetricsRole, AdminRole, ProxyRole}, name)
}

// Roles are by the role's name.
var Roles = register(Kind[Role]{Name: "roles", Max: 1000, Check: checkRole})

// Role says which datasets its holders may read and write. They are the tokens that name it, and whoever signs in as a member of one of its groups.
type Role struct {
	Read   []string `json:"read,omitempty" yaml:"read,omitempty,flow"`
	Write  []string `json:"write,omitempty" yaml:"write,omitempty,flow"`
	Groups []string `json:"groups,omitempty" yaml:"groups,omitempty,flow"`
	// Clusters are the remotes in which its holders may read the datasets of Read.
	Clusters []string `json:"clusters,omitempty" yaml:"clusters,omitempty,flow"`
}

var roleName = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

// CheckRoleName refuses what cannot be a role's name.
func CheckRoleName(name string) error {
	if !roleName.MatchString(name) {
		return fmt.Errorf("a role's name is 1 to 64 letters, digits or characters from _-, and %q is not", name)
	}
	return nil
}

func checkRole(all Set, name string, role Role) error {
	datasets := slices.Concat(role.Read, role.Write)
	switch {
	case name == ProxyRole:
		return errors.New("the role proxy is built in, and only a token can have it")
	case IsBuiltinRole(name) && len(datasets) > 0:
		return fmt.Errorf("the role %s is built in, so it takes only groups", name)
	case len(role.Clusters) > 0 && len(role.Read) == 0 && name != SearchRole:
		return fmt.Errorf("the role %s has no list of datasets to read, so it takes no clusters", name)
	case slices.Contains(role.Groups, ""):
		return fmt.Errorf("the role %s has a group with no name", name)
	}
	for _, dataset := range datasets {
		if _, ok := Datasets.Get(all, dataset); !ok {
			return fmt.Errorf("the role %s names the unknown dataset %q", name, dataset)
		}
	}
	for _, cluster := range role.Clusters {
		if _, ok := all.Clusters().Remotes[cluster]; !ok && cluster != all.Clusters().Name() {
			return fmt.Errorf("the role %s names the unknown cluster %.80q", name, cluster)
		}
	}
	return CheckRoleName(name)
}

// AccessOf returns the datasets that some roles reach between them, sorted. A role or a dataset that the settings lack adds nothing.
func AccessOf(s Set, roles ...string) Access {
	var a Access
	for _, name := range roles {
		role, _ := Roles.Get(s, name)
		switch name {
		case AdminRole:
			return Access{All: true}
		case SearchRole, ProxyRole:
			role.Read = []string{DefaultDataset}
		case IngestRole:
			role.Write = []string{DefaultDataset}
		}
		a.Read, a.Write = append(a.Read, role.Read...), append(a.Write, role.Write...)
		a.addRemotes(s, role)
	}
	return Access{Read: existing(s, a.Read), Write: existing(s, a.Write), Remotes: a.Remotes}
}

// addRemotes keeps each role's datasets to its own clusters, so that two roles never allow what neither does.
func (a *Access) addRemotes(s Set, role Role) {
	for _, name := range role.Clusters {
		read := existing(s, slices.Concat(a.Remotes[name], role.Read))
		if _, ok := s.Clusters().Remotes[name]; !ok || len(read) == 0 {
			continue
		}
		if a.Remotes == nil {
			a.Remotes = map[string][]string{}
		}
		a.Remotes[name] = read
	}
}

func existing(s Set, datasets []string) []string {
	slices.Sort(datasets)
	return slices.DeleteFunc(slices.Compact(datasets), func(name string) bool {
		_, ok := Datasets.Get(s, name)
		return !ok
	})
}

// RolesByGroup returns the roles of each group that has any.
func RolesByGroup(s Set) map[string][]string {
	roles := map[string][]string{}
	for _, name := range Roles.Names(s) {
		role, _ := Roles.Get(s, name)
		for _, group := range role.Groups {
			roles[group] = append(roles[group], name)
		}
	}
	return roles
}

// Without returns the names that do not pass a test, such as Access.MayRead.
func Without(names []string, test func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(names), test)
}
