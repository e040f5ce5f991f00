package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// KeptSettings are those that the settings file does not have, other than the revoked tokens.
type KeptSettings struct {
	// Settings is settings.Set.ForBackup, encoded.
	Settings []byte `json:"settings,omitempty"`
	// Retries is settings.Set.ForRetries, encoded, and encrypted as the queries of deletes are.
	Retries []byte `json:"retries,omitempty"`
	// ClusterVersion decides IDs too. Releases up to 0.3.1 leave it out.
	ClusterVersion shardmap.ClusterVersion `json:"cluster_version,omitempty"`
}

var retriesHeader = []byte("retries")

func keptSettings(s settings.Set, keys deletion.Keys) KeptSettings {
	kept := KeptSettings{Settings: pb.Append(nil, new(s.ForBackup()))}
	if secret := s.ForRetries(); !secret.IsEmpty() {
		kept.Retries = keys.Seal(pb.Append(nil, &secret), retriesHeader)
	}
	return kept
}

// keptIn returns what some backups know between them.
func keptIn(backups []*Manifest) (KeptSettings, error) {
	var all settings.Set
	var retries []byte
	var version shardmap.ClusterVersion
	for _, m := range slices.Backward(newestFirst(backups)) {
		own, err := m.ownSettings()
		if err != nil {
			return KeptSettings{}, err
		}
		all, version = settings.Merge(all, own), m.clusterVersion()
		if len(m.Retries) > 0 {
			retries = m.Retries
		}
	}
	all = all.WithPastRemovals(knownRemovals(backups), 0)
	return KeptSettings{pb.Append(nil, &all), retries, version}, nil
}

func (m *Manifest) ownSettings() (own settings.Set, _ error) {
	if err := pb.Decode(m.Settings, &own); err != nil {
		return own, fmt.Errorf("the settings in %s: %w", m.dir, err)
	}
	return own, nil
}

func (m *Manifest) clusterVersion() shardmap.ClusterVersion {
	if m.Version == 1 {
		return shardmap.VersionRestores
	}
	return cmp.Or(m.ClusterVersion, shardmap.VersionTenantIDs)
}

// RestoreSettings returns a cluster's settings with those that a restore brings, and says what it has left out.
// Only sign-outs come into a cluster that has its own lines.
func RestoreSettings(s settings.Set, r *api.Restore, keys deletion.Keys, now int64) (_ settings.Set, leftOut []string, _ error) {
	var kept, secret settings.Set
	plain, keyErr := keys.Open(r.Retries, retriesHeader)
	if err := cmp.Or(pb.Decode(r.Settings, &kept), pb.Decode(plain, &secret)); err != nil {
		return s, nil, errors.New("the backups' settings are damaged")
	}
	s = s.WithSignOutsOf(kept, now)
	if r.Into != "" {
		return s, nil, nil
	}
	if former, _, exists := secret.FormerIntake(); exists {
		s = s.WithFormerIntake(former, now)
	} else if shardmap.ClusterVersion(r.ClusterVersion) < shardmap.VersionFormerIntake {
		s = s.WithFormerIntake(settings.Merge(kept, secret).AsFormerIntake(now), now)
	}
	s = s.WithRetriesOf(secret, now)
	s = s.WithPastRemovals(kept.PastRemovals(), now)
	s, leftOut, err := s.WithRolesWorkOf(kept, now)
	if len(r.Retries) > 0 && keyErr != nil {
		leftOut = append(leftOut, "the backups' idempotency keys are not restored, so a request that is sent again is stored twice. "+
			"They need the lines of the old credentials' member/delete.key, at the end of that file on every member, and then this command again")
	}
	return s, leftOut, err
}
