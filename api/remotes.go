package api

// ClusterVerdict is one cluster's part of a Summary.
type ClusterVerdict struct {
	Name     string    `json:"name"`
	Status   Status    `json:"status"`
	Answered []int     `json:"answered"`
	Missing  []Missing `json:"missing"`
}

// RemoteStatus is what one gateway knows of another cluster that it may search.
type RemoteStatus struct {
	Name string `json:"name"`
	// Reachable means that it can be searched, through at least one of its gateways. If not, Error says why.
	Reachable bool   `json:"reachable"`
	Error     string `json:"error,omitempty"`
	// Shards and RoundTripMS are as last heard.
	Shards      int     `json:"shards,omitempty"`
	RoundTripMS float64 `json:"round_trip_ms,omitempty"`
	// Gateways are listed for an administrator.
	Gateways []RemoteGateway `json:"gateways,omitempty"`
}

// RemoteGateway is one of a remote's URLs. Error is empty if it answers.
type RemoteGateway struct {
	URL   string `json:"url"`
	Error string `json:"error,omitempty"`
}

// Source is the reply of GET /api/v1/source, by which another cluster's gateway finds out whether it can search this one.
type Source struct {
	// Version is that of the messages between clusters.
	Version int    `json:"version"`
	ID      string `json:"id"`
	Shards  int    `json:"shards"`
	// Datasets are those that a tail follows, in the Source that begins its stream.
	Datasets []string `json:"datasets,omitempty"`
}
