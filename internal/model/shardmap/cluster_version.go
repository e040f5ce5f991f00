package shardmap

import (
	"errors"
	"fmt"
	"strconv"
)

// ClusterVersion says which formats and messages the members of a cluster may use. Control raises
// it once every member supports a higher one, and a program that does not support it stops.
//
// To change a format or a message, add a version below, make it the supported one, and
// use the new form only while Map.ClusterVersion is at least that. The upgrade can then roll.
type ClusterVersion uint32

// docs/formats/map.md lists all that each version adds.
const (
	// VersionSettings has the settings in the map. It is also the version of a map that was stored without one.
	VersionSettings ClusterVersion = 1
	// VersionColdLines lets lines live in the archive alone.
	VersionColdLines ClusterVersion = 2
	// VersionRestores records each restore in the settings.
	VersionRestores ClusterVersion = 3
	// VersionTenantIDs has a batch's ID cover the request's tenant.
	VersionTenantIDs ClusterVersion = 4
	// VersionListedGateways has the map list the gateways.
	VersionListedGateways ClusterVersion = 5
	// VersionReceipts has gateways save a receipt of what a request's first try decided.
	VersionReceipts ClusterVersion = 6
	// VersionPlaces has nodes write segments of version 4, whose index has the places of words.
	VersionPlaces ClusterVersion = 7
	// VersionArbiters lets one member of a pair answer while the other is away.
	VersionArbiters ClusterVersion = 7
	// VersionCallers has a request name its caller, so that nodes can share their time.
	VersionCallers ClusterVersion = 7
	// VersionAlertRouting lets an alert rule have labels and annotations, and notices go to several Alertmanagers.
	VersionAlertRouting ClusterVersion = 7
	// VersionExpiringTokens lets a heartbeat name the tokens that are in use near their end.
	VersionExpiringTokens ClusterVersion = 7
	// VersionLargeDictionaries lets a gateway's dictionary of values grow with the shards.
	VersionLargeDictionaries ClusterVersion = 7
	// VersionDiversionPieces lets a count leave out the parts of its lists of diverted batches that a node has.
	VersionDiversionPieces ClusterVersion = 7
	// VersionDeleteVolumes folds the records of deletes into volumes, and gives them notes and lists of values.
	VersionDeleteVolumes ClusterVersion = 7
	// VersionLeeway lets a busy cluster's nodes and relays hold searches back a little, to share packets.
	VersionLeeway ClusterVersion = 8
	// VersionPackedDeltas lets control send a map's changes as edits of the entries that a member has.
	VersionPackedDeltas ClusterVersion = 8
	// VersionSamplingRules lets a rule keep a share of its lines, or remove fields.
	VersionSamplingRules ClusterVersion = 8
	// VersionOverdrawnQuotas lets a heartbeat say that a sender has been let past a quota.
	VersionOverdrawnQuotas ClusterVersion = 8
	// VersionGentleCopies lets a heartbeat say that the node is busy, and how much its replicas will grow.
	VersionGentleCopies ClusterVersion = 8
	// VersionDivertingNotices lets a gateway tell a shard of each batch that it diverts.
	VersionDivertingNotices ClusterVersion = 9
	// VersionRemotes lets the settings name other clusters, which reads may then span.
	VersionRemotes ClusterVersion = 9
	// VersionFormerIntake has the settings record whether, and how, requests may have been stored with no receipt.
	VersionFormerIntake ClusterVersion = 9
)

// FloorClusterVersion is the lowest at which this program runs, so no code checks for it or for a lower one.
// A stored map may have a lower one. No member acts on such a map: control first raises it, once every earlier program has stopped.
const FloorClusterVersion = VersionListedGateways

// ErrBelowFloor refuses to mix this program with one that does not support FloorClusterVersion.
var ErrBelowFloor = errors.New("a release before 0.3.3, or 0.3.3 at a cluster version below 5, cannot run beside 0.4.0 or later: stop every member first, upgrade them all, and start them again")

// StillRuns returns ErrBelowFloor, for a member that stops because it has met the other one, which is named.
func StillRuns(other string) error {
	return fmt.Errorf("%s runs an old release, and %w. Nothing has been changed, so you can also go back to that release", other, ErrBelowFloor)
}

// IsBelowFloor reports whether m is a stored map that control has yet to raise. It is false for nil.
func (m *Map) IsBelowFloor() bool { return m != nil && m.ClusterVersion < FloorClusterVersion }

// SupportedClusterVersion is the highest that this program supports.
var SupportedClusterVersion = max(VersionRemotes, linkedClusterVersion())

// laterClusterVersion lets a test link a stand-in for a later release, with -ldflags -X.
var laterClusterVersion string

func linkedClusterVersion() ClusterVersion {
	v, _ := strconv.ParseUint(laterClusterVersion, 10, 32) // It is empty outside that test.
	return ClusterVersion(v)
}

// ErrTooOld reports a cluster that has gone on to a later release than this program's.
var ErrTooOld = errors.New("this program is too old for the cluster")

// SupportedBy returns ErrTooOld, with advice, unless a program that supports up to highest supports v.
func (v ClusterVersion) SupportedBy(highest ClusterVersion) error {
	if v <= highest {
		return nil
	}
	return fmt.Errorf("%w: the cluster version is %d, and it supports up to %d; install the release that the other members run", ErrTooOld, v, highest)
}

// ErrAwaitsUpgrade refuses something that needs a higher cluster version. Its text follows that thing's name.
var ErrAwaitsUpgrade = errors.New("cannot be used until every member has been upgraded; `shardlight status` names those that have not")
