package api

import "time"

// Cluster is the reply of GET /api/v1/cluster.
type Cluster struct {
	ID      string `json:"id"`
	Version uint64 `json:"version"` // of the shard map
	// ClusterVersion says which formats the members may use. It rises once all of them support a higher one, and never falls.
	ClusterVersion int `json:"cluster_version,omitempty"`
	// Healthy means that every shard is.
	Healthy bool `json:"healthy"`
	// Growing means that shards are being added, and the new ones take no lines yet.
	Growing bool `json:"growing,omitempty"`
	// OneMachine marks a cluster started by "shardlight up".
	OneMachine bool `json:"one_machine,omitempty"`
	// Controller names the elected control member. It is empty when control
	// cannot be reached; the gateway has then asked the nodes themselves.
	Controller string `json:"controller"`
	// Retention is how long the default dataset's lines are kept, such as "336h0m0s"; empty is forever.
	Retention string `json:"retention,omitempty"`
	// Deletions is set once lines have been deleted with admin/delete.
	Deletions *Deletions `json:"deletions,omitempty"`
	// Horizon is the arrival time before which those may have been deleted.
	Horizon time.Time `json:"horizon,omitzero"`
	// Archive is set for an administrator, if the cluster has one.
	Archive *ArchiveStatus `json:"archive,omitempty"`
	// Name is the cluster's name in its settings, if it has one. Remotes are the other clusters that the caller may read.
	Name    string         `json:"name,omitempty"`
	Remotes []RemoteStatus `json:"remotes,omitempty"`
	// Datasets are those that the caller may read.
	Datasets []DatasetStatus `json:"datasets,omitempty"`
	Problems []Problem       `json:"problems"`
	Controls []ControlStatus `json:"controls"`
	Gateways []GatewayStatus `json:"gateways"`
	Nodes    []NodeStatus    `json:"nodes"`
	Shards   []ShardStatus   `json:"shards"`
}

// ArchiveStatus is what the nodes that are up report of the archive.
type ArchiveStatus struct {
	URL string `json:"url"`
	// Lines includes those that have been deleted, and earlier copies of those that were sent again.
	Lines uint64 `json:"lines"`
	Bytes uint64 `json:"bytes"`
	// LagSeconds is the age of the oldest saved line that is not there yet.
	LagSeconds uint64 `json:"lag_seconds"`
	// Cold means that some lines have left the nodes, and are only in the archive.
	Cold bool `json:"cold"`
	// ColdLinesUnknown means that some shard's cold lines cannot be counted now. Every count of lines or of cold lines then leaves them out.
	ColdLinesUnknown bool `json:"cold_lines_unknown,omitempty"`
}

// Problem is one thing that is wrong, in plain words.
type Problem struct {
	// Severity is "critical" (lines are out of reach), "warning" or "notice".
	Severity string `json:"severity"`
	Message  string `json:"message"`
	// Action says what to do or run. It is empty when waiting is enough.
	Action string `json:"action,omitempty"`
	// Dataset is set if the problem is one dataset's. Only those who may read that are told.
	Dataset string `json:"dataset,omitempty"`
	// Sender is the token's name, or the address, that the message names. Only administrators and that sender are told who it is.
	Sender string `json:"sender,omitempty"`
}

// DatasetStatus describes one dataset.
type DatasetStatus struct {
	Name string `json:"name"`
	// Retention and Quota are as in the settings, such as "14d" and "200GB/d". Each is empty if it is off.
	Retention string `json:"retention,omitempty"`
	Quota     string `json:"quota,omitempty"`
	// Horizon is the arrival time before which its lines may have been deleted.
	Horizon time.Time `json:"horizon,omitzero"`
	// Lines is about how many it holds, and StoredBytes about the room that all their copies take on the nodes that are up.
	Lines       uint64 `json:"lines"`
	StoredBytes uint64 `json:"stored_bytes"`
	// ColdLines is about how many of the Lines are only in the archive.
	ColdLines uint64 `json:"cold_lines,omitempty"`
	// These are what it has taken in over the last 10 seconds, in requests' decompressed bytes. They are 0 while control is down.
	LinesPerSecond uint64 `json:"lines_per_second"`
	BytesPerSecond uint64 `json:"bytes_per_second"`
	// Slowed means that its quota is holding senders back.
	Slowed bool `json:"slowed,omitempty"`
	// Overdrawn means that its quota has, in the last minute, given way to a shipper that also sends to other datasets.
	Overdrawn bool `json:"overdrawn,omitempty"`
}

// ControlStatus describes one control member.
type ControlStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Up      bool   `json:"up"`
	// Voting is false while a member that has just returned catches up.
	Voting bool `json:"voting"`
	// Release is the version of the member's program, if that is known.
	Release string `json:"release,omitempty"`
	// Supports is the highest cluster version that the program does, if that is known.
	Supports int `json:"supports,omitempty"`
}

// GatewayStatus describes a gateway that control has heard from lately.
type GatewayStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Up      bool   `json:"up"`
	// Slow means that it is far slower than the other gateways, and leaves reads to them.
	Slow bool `json:"slow,omitempty"`
	// Release is the version of the member's program, if that is known.
	Release string `json:"release,omitempty"`
	// Supports is the highest cluster version that the program does, if that is known.
	Supports int `json:"supports,omitempty"`
}

// NodeStatus describes one storage node.
type NodeStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone"`
	Machine string `json:"machine"`
	// State is "active" or "draining".
	State string `json:"state"`
	Up    bool   `json:"up"`
	// Replicas counts the shards that the node holds or is copying.
	Replicas       int    `json:"replicas"`
	DiskUsedBytes  uint64 `json:"disk_used_bytes"`
	DiskTotalBytes uint64 `json:"disk_total_bytes"`
	// UnconvertedLines are in an earlier release's format, and slow to search until the node has converted them.
	UnconvertedLines uint64 `json:"unconverted_lines,omitempty"`
	// ScrubbedAt is a time since which the node has written or checked every file. Later damage may not be known yet.
	// It is zero until the first scrub after a start has ended.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
	// Release is the version of the member's program, if that is known.
	Release string `json:"release,omitempty"`
	// Supports is the highest cluster version that the program does, if that is known.
	Supports int `json:"supports,omitempty"`
}

// ShardStatus describes one shard.
type ShardStatus struct {
	Shard int `json:"shard"`
	// Replicas names the nodes that are members of the shard.
	Replicas []string `json:"replicas"`
	// Healthy means that 3 replicas are up and caught up.
	Healthy bool `json:"healthy"`
	// Available means that the shard can be written and searched.
	Available bool `json:"available"`
	// Diverted means that it is not available, but one replica and the arbiter answer searches in full. New lines go to other shards.
	Diverted bool `json:"diverted,omitempty"`
	// Arbiter names the node that lets each of two replicas answer while the other is away.
	Arbiter string `json:"arbiter,omitempty"`
	Epoch   uint64 `json:"epoch"`
	// Copying names a node that is copying the shard before it becomes a member.
	Copying string `json:"copying,omitempty"`
	// FailuresTolerated is how many more of the shard's machines may fail, whichever they are, and leave its searches complete.
	// It is nil only while the controller is of a release that does not say.
	FailuresTolerated *int `json:"failures_tolerated,omitempty"`
	// NextCopy is set while the shard lacks a replica, and no node is copying it yet.
	NextCopy *NextCopy `json:"next_copy,omitempty"`
	// DoubtUntil is set after a loss was accepted, until an operator
	// acknowledges it. Lines saved before it may be missing, so every search is partial.
	DoubtUntil time.Time `json:"doubt_until,omitzero"`
	// Detail says why the shard is not healthy.
	Detail string `json:"detail,omitempty"`
}

// NextCopy says when a node starts to copy a shard, if nothing else fails or returns.
type NextCopy struct {
	// WaitsFor is one of the WaitsFor constants.
	WaitsFor string `json:"waits_for"`
	// InSeconds, with WaitsForReturn, is what is left of that wait.
	InSeconds int `json:"in_seconds,omitempty"`
}

// What a shard's next copy can wait for.
const (
	WaitsForReturn   = "return"   // the node that failed, which still has time to come back
	WaitsForTurn     = "turn"     // other copies, or a change of the shard's members, to end
	WaitsForNode     = "node"     // a node with room, on a machine that has no replica of the shard
	WaitsForReplicas = "replicas" // enough working replicas to copy from
	WaitsForControl  = "control"  // a controller
)

// AdminReply is the reply of each POST /api/v1/admin/... request.
type AdminReply struct {
	Message string `json:"message"`
	// LeftOut, for restore, says which of the backups' settings the cluster cannot take.
	LeftOut []string `json:"left_out,omitempty"`
}

// AdminRequest is the body of each POST /api/v1/admin/... request.
type AdminRequest struct {
	// Names are the members that nodes/drain, nodes/undrain, nodes/remove, gateways/remove and
	// controls/remove act on. For rate, it is one token's name, and for sign-out one engineer's.
	Names []string `json:"names,omitempty"`
	// ID is the token that tokens/revoke revokes, or the one sign-in that sign-out ends.
	ID string `json:"id,omitempty"`
	// Shards is the shard count for create, by default one for each node. For
	// shards it is the new count.
	Shards int `json:"shards,omitempty"`
	// Revoked, for restore, lists the backup's revoked tokens.
	Revoked []string `json:"revoked,omitempty"`
	// Restore is what `shardlight restore` tells restore and restore/finish.
	Restore *Restore `json:"restore,omitempty"`
	// Retention is a duration such as "14d" or "36h", or "off".
	Retention string `json:"retention,omitempty"`
	// Rate is bytes a second, such as "5MB/s", or "off".
	Rate string `json:"rate,omitempty"`
	// Settings, for apply, is the text of a settings file.
	Settings string `json:"settings,omitempty"`
	// Tokens, for apply, are those to name if they would stop seeing lines. The gateway adds those that it has been shown.
	Tokens []Token `json:"tokens,omitempty"`
	// Search is what a gateway passes on from /api/v1/searches.
	Search *SavedSearch `json:"search,omitempty"`
	// Archive, for recover, is the archive's URL.
	Archive string `json:"archive,omitempty"`
	// Confirm must be true for accept-loss, acknowledge, recover, shards, end-recovery, and a new or
	// shorter retention. Without it the reply is 409, and says what would happen.
	// Without it, apply only says what would change, and restore whether it may begin, with 200.
	Confirm bool `json:"confirm,omitempty"`
}

// Restore describes the backups of one `shardlight restore`.
type Restore struct {
	// Into is the dataset that takes every line. Without it the whole cluster is the target, and lines keep their datasets.
	Into string `json:"into,omitempty"`
	// Source is a hash of the clusters that took the backups, and of the deletes that those carry.
	Source string `json:"source"`
	// Backups has a hash of each one's manifest.
	Backups []string `json:"backups"`
	// Datasets names those that have lines in the backups, but for the default one.
	Datasets []string `json:"datasets,omitempty"`
	// Settings and Retries are as in a backup's manifest.
	Settings []byte `json:"settings,omitempty"`
	Retries  []byte `json:"retries,omitempty"`
	// ClusterVersion is that of the cluster which took the newest backup.
	ClusterVersion int `json:"cluster_version,omitempty"`
	// LastDelete is the ID of the last record that the cluster is to take over from the backups.
	LastDelete string     `json:"last_delete,omitempty"`
	Dates      BatchDates `json:"dates,omitzero"`
	// Latest is the latest timestamp of their lines, in Unix nanoseconds.
	Latest int64 `json:"latest,omitempty"`
}

// BatchDates tells how the receipts in some backups are dated, in Unix nanoseconds.
type BatchDates struct {
	// Arrived is their latest arrival.
	Arrived int64 `json:"arrived,omitempty"`
	// Ahead has the first and last of some spans, which cover the earliest time of each batch that is dated after its arrival.
	Ahead [][2]int64 `json:"ahead,omitempty"`
}

// ClockHeader, on a reply from /healthz, gives the member's clock in Unix nanoseconds.
const ClockHeader = "Shardlight-Clock"
