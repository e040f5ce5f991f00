package gateway

import (
	"encoding/json"
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// listRevoked answers from the gateway's own map, so it works while control is down.
func listRevoked(maps shardmap.Source) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		reply := api.RevokedTokens{IDs: []string{}}
		if m := maps.Current(); m != nil {
			reply.IDs = append(reply.IDs, settings.Revoked.Names(m.Settings)...)
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(w).Encode(reply) // The client may be gone.
	}
}
