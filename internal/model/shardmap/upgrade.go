package shardmap

import "github.com/shardlight/shardlight/internal/model/settings"

// WithUpgrade counts a rise of the cluster version as a change, since the later release may read a line differently.
// A retry that crosses it then goes by its receipt, or else by the settings that the upgrade to VersionFormerIntake records.
func WithUpgrade(s settings.Set, from, to ClusterVersion, now int64) settings.Set {
	if from < VersionFormerIntake && to >= VersionFormerIntake {
		if _, _, restored := s.FormerIntake(); !restored {
			former := s.AsFormerIntake(now)
			if from >= VersionReceipts {
				former.Until, former.Unchanged = s.ReceiptsSince(now), s.RuleHistory().Secret == "" && len(s.Rules()) == 0 && !s.HasOtherDatasets()
			}
			s = s.WithFormerIntake(former, now)
		}
		return s.WithIntakeChange(now)
	} else if from >= VersionReceipts && to > from {
		return s.WithIntakeChange(now)
	}
	return s
}
