package api

// IngestInfo is the reply to GET /api/v1/ingest.
type IngestInfo struct {
	// Cluster is the ID of the cluster that the gateway saves lines to.
	Cluster string `json:"cluster"`
	// MaxRequestBytes is the limit on a request's size, once decompressed.
	MaxRequestBytes int `json:"max_request_bytes"`
}
