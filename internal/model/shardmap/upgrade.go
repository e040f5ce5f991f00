package shardmap

import "github.com/shardlight/shardlight/internal/model/settings"

// WithUpgrade counts a rise of the cluster version as a change, since the later release may read a line differently.
// A retry that crosses it then goes by its receipt, or else by the settings that the upgrade to VersionFormerIntake records.
func WithUpgrade(s settings.Set, from, to ClusterVersion, now int64) settings.Set {
	if from < VersionFormerIntake && to >= VersionFormerIntake {
		if _, _, restored := s.FormerIntake(); !restored {
			until := now
			if from >= VersionReceipts {
				until = s.ReceiptsSince(now)
			}
			s = s.WithFormerIntake(s.AsFormerIntake(until), now)
		}
		return s.WithIntakeChange(now)
	} else if from >= VersionReceipts && to > from {
		return s.WithIntakeChange(now)
	}
	return s
}
