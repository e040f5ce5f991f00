package gateway

import (
	"encoding/json"
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// listRevoked answers from the gateway's own map, so it works while control is down.
func listRevoked(current func() settings.Set) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		reply := api.RevokedTokens{IDs: append([]string{}, settings.Revoked.Names(current())...)}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(w).Encode(reply) // The client may be gone.
	}
}
