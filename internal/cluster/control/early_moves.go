package control

import (
	"fmt"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// refuseEarlyMoves refuses to lead senders to another dataset while a gateway may be of a release that would store their retries in both.
// Taking an alias or a right away is allowed, since nothing is then stored.
func refuseEarlyMoves(version shardmap.ClusterVersion, before, after settings.Set) error {
	if version >= shardmap.FourthClusterVersion {
		return nil
	}
	for name, dataset := range before.EachDataset {
		for _, alias := range dataset.Aliases {
			if to, _ := after.FindDataset(alias); to != "" && to != name {
				return fmt.Errorf("another dataset for the alias %s %w", alias, shardmap.ErrAwaitsUpgrade)
			}
		}
	}
	for _, role := range settings.Roles.Names(before) {
		if from, to := settings.AccessOf(before, role).Write, settings.AccessOf(after, role).Write; len(from) == 1 && len(to) == 1 && from[0] != to[0] {
			return fmt.Errorf("another dataset for the senders of the role %s %w", role, shardmap.ErrAwaitsUpgrade)
		}
	}
	return nil
}
