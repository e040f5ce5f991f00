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

const (
	// FirstClusterVersion is also that of a map that was stored without one.
	FirstClusterVersion ClusterVersion = 1
	// SecondClusterVersion allows what docs/formats/map.md lists for it.
	SecondClusterVersion ClusterVersion = 2
	// ThirdClusterVersion allows what docs/formats/map.md lists for it.
	ThirdClusterVersion ClusterVersion = 3
	// FourthClusterVersion allows what docs/formats/map.md lists for it.
	FourthClusterVersion ClusterVersion = 4
	// FifthClusterVersion allows what docs/formats/map.md lists for it.
	FifthClusterVersion ClusterVersion = 5
	// VersionReceipts has gateways save a receipt of what a request's first try decided.
	VersionReceipts ClusterVersion = 6
)

// SupportedClusterVersion is the highest that this program supports. It supports every earlier one too.
var SupportedClusterVersion = max(VersionReceipts, linkedClusterVersion())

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
