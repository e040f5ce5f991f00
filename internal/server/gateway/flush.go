package gateway

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// serveFlush replies once the archive has every line that was saved before the request.
func serveFlush(archives archive.Gateway, current func() *shardmap.Map) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := errors.New("the cluster is not running yet")
		if m := current(); m != nil {
			err = archives.Flush(r.Context(), m)
		}
		status, reply := http.StatusOK, any(api.AdminReply{Message: "Every line that was saved before this command is in the archive."})
		if errors.Is(err, archive.ErrNone) {
			status, reply = http.StatusConflict, api.Error{Error: err.Error() + ": name one with `shardlight admin apply`"}
		} else if err != nil {
			w.Header().Set("Retry-After", "3")
			status, reply = http.StatusServiceUnavailable, api.Error{Error: "some lines may not be in the archive: " + err.Error()}
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(reply) // The client may be gone.
	}
}
