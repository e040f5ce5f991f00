package gateway

import (
	"net/http"

	"github.com/shardlight/shardlight/internal/base/httpcoding"
)

// So many replies are compressed at once, with 1 MiB each. Tails last for hours, so they must not take the others' places.
const (
	compressedReplies = 64
	compressedTails   = 16
)

// compressed compresses the API's replies.
func compressed(api http.Handler) http.Handler {
	tails, others := httpcoding.Compress(api, compressedTails), httpcoding.Compress(api, compressedReplies)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/tail" {
			tails.ServeHTTP(w, r)
		} else {
			others.ServeHTTP(w, r)
		}
	})
}
