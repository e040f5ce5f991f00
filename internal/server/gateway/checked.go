package gateway

import (
	"net/http"

	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/params"
)

// checked refuses a request that has a part which next would ignore. It may read the body, so it goes inside the guard.
func checked(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		checkedRequest, err := params.Check(r)
		if err != nil {
			guard.Refuse(w, r, &guard.Refusal{Status: http.StatusBadRequest, Text: err.Error()})
			return
		}
		next.ServeHTTP(w, checkedRequest)
	})
}
