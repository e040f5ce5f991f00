package clustertest

import (
	"bytes"
	"crypto/rand"
	"encoding/json"

	"github.com/shardlight/shardlight/client"
)

// Record is one line to save: its time, its message and its fields.
type Record map[string]any

// Save stores records as one request, exactly once.
func (c *Cluster) Save(records ...Record) {
	c.t.Helper()
	var body bytes.Buffer
	for _, record := range records {
		if err := json.NewEncoder(&body).Encode(record); err != nil {
			c.t.Fatal(err)
		}
	}
	c.Ingest(client.IngestRequest{Body: body.Bytes(), Key: rand.Text()})
}

// Ingest sends a request until it is acknowledged, since a cluster on a busy
// machine may refuse it. The request needs a Key to be stored exactly once.
func (c *Cluster) Ingest(request client.IngestRequest) {
	c.t.Helper()
	Eventually(c.t, "lines to be saved", func() error {
		_, err := c.client.Ingest(c.t.Context(), request)
		return err
	})
}

// PauseShard freezes every replica of a shard, until resume is called.
func (c *Cluster) PauseShard(shard int) (resume func()) {
	c.t.Helper()
	replicas := c.WaitHealthy().Shards[shard].Replicas
	for _, name := range replicas {
		c.Member(name).Pause()
	}
	return func() {
		for _, name := range replicas {
			c.Member(name).Resume()
		}
	}
}
