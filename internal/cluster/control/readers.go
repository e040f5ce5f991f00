package control

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// reader is whoever has some roles before a change of the settings, and some after it.
type reader struct {
	name          string
	before, after []string
}

// readersOf returns the given tokens that work, and every group, role and alert. A cluster has no list of
// its tokens, so a role stands for those that the request does not know of.
func readersOf(before, after settings.Set, tokens []api.Token) (readers []reader) {
	revoked := settings.Revoked.Names(before)
	for _, token := range tokens {
		if !(creds.Grant{ID: token.ID, Name: token.Name}).RevokedBy(revoked) {
			readers = append(readers, reader{fmt.Sprintf("token %s (%s)", token.Name, token.ID), token.Roles, token.Roles})
		}
	}
	rolesAfter := settings.RolesByGroup(after)
	for group, roles := range settings.RolesByGroup(before) {
		readers = append(readers, reader{"group " + group, roles, rolesAfter[group]})
	}
	for _, role := range append(settings.Roles.Names(before), settings.SearchRole, settings.ProxyRole) {
		readers = append(readers, reader{"role " + role, []string{role}, []string{role}})
	}
	remaining := map[string]bool{}
	for _, a := range after.Alerts() {
		remaining[a.Key()] = true
	}
	for _, a := range before.Alerts() {
		if remaining[a.Key()] {
			readers = append(readers, reader{"alert " + a.Key(), []string{a.Role}, []string{a.Role}})
		} else if moved, ok := after.FileAlert(a.Name); ok && before.AlertInFile(a) {
			readers = append(readers, reader{"alert " + moved.Key(), []string{a.Role}, []string{moved.Role}})
		}
	}
	return readers
}

// reroutes returns, for each dataset, the others that may get lines which it gets today.
func reroutes(before, after settings.Set) map[string][]string {
	to := map[string][]string{}
	add := func(from, name string) {
		if from != name && !slices.Contains(to[from], name) {
			to[from] = append(to[from], name)
		}
	}
	for _, name := range settings.Datasets.Names(after) {
		dataset, _ := settings.Datasets.Get(after, name)
		for _, called := range append([]string{name}, dataset.Aliases...) {
			from, known := before.FindDataset(called)
			if !known && called == name { // A new dataset's senders may be writing to the default one.
				from, known = settings.DefaultDataset, true
			}
			if known {
				add(from, name)
			}
		}
	}
	// A new rule may take lines from any dataset. Those that an old one took go back to their senders', most likely the default one.
	for _, rule := range after.Rules() {
		if rule.Dataset != "" && !slices.ContainsFunc(before.Rules(), rule.Equal) {
			for _, from := range settings.Datasets.Names(before) {
				add(from, rule.Dataset)
			}
		}
	}
	for _, rule := range before.Rules() {
		if rule.Dataset != "" && !slices.ContainsFunc(after.Rules(), rule.Equal) {
			add(rule.Dataset, settings.DefaultDataset)
		}
	}
	return to
}

// hiddenBy says, in words, who would stop seeing which lines.
func hiddenBy(before, after settings.Set, tokens []api.Token) (sentences []string) {
	rerouted := reroutes(before, after)
	losers := map[string][]string{} // by the lines that they lose
	for _, r := range readersOf(before, after, tokens) {
		old, next := settings.AccessOf(before, r.before...), settings.AccessOf(after, r.after...)
		read := settings.Without(settings.Datasets.Names(before), func(name string) bool { return !old.MayRead(name) })
		if lost := settings.Without(read, next.MayRead); len(lost) > 0 {
			lines := "the lines of " + strings.Join(lost, ", ")
			losers[lines] = append(losers[lines], r.name)
		}
		for _, remote := range before.Clusters().RemoteNames() {
			_, remains := after.Clusters().Remotes[remote]
			if lost := settings.Without(old.At(remote).Read, next.At(remote).MayRead); len(lost) > 0 || old.All && !remains {
				lines := "lines of the cluster " + remote
				losers[lines] = append(losers[lines], r.name)
			}
		}
		for _, from := range read {
			if unread := settings.Without(rerouted[from], next.MayRead); len(unread) > 0 {
				lines := fmt.Sprintf("lines that go to %s in place of %s", strings.Join(unread, ", "), from)
				losers[lines] = append(losers[lines], r.name)
			}
		}
	}
	for _, lines := range slices.Sorted(maps.Keys(losers)) {
		names := slices.Compact(slices.Sorted(slices.Values(losers[lines])))
		sentences = append(sentences, lines+" from: "+strings.Join(names, ", "))
	}
	return sentences
}
