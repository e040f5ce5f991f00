package history

// The names of the cluster under test and of its remote, once a run has one.
const OwnCluster, RemoteCluster = "eu", "us"

// BothClusters, in a Filter, asks the two.
const BothClusters = "*"

// RemoteGateways is the number of the remote's first gateway, in an Exchange. They only take writes.
const RemoteGateways = 100

const (
	// Joined: the cluster was given a remote that has Shards.
	Joined Kind = "joined"
	// RemoteOut: the remote could be missing from answers, and could refuse writes. The cluster's own part of each answer was still owed.
	RemoteOut Kind = "remote-out"
)

// reaches reports whether a filter's clusters include the line's.
func (f *Filter) reaches(l *Line) bool {
	return f.Clusters == BothClusters || (f.Clusters == RemoteCluster) == l.Remote
}
