package intake

import (
	"net/http"

	"github.com/shardlight/shardlight/internal/write/intake/loki"
)

func (s *Service) serveLoki(w http.ResponseWriter, r *http.Request) {
	u := s.uploadOf(w, r, MaxRequestBytes)
	j := &job{protocol: "loki", variant: "json", hold: holdFor(r, lokiSenders), decode: loki.DecodeJSON}
	if mediaType(r) == "application/json" {
		u.mayBePlain = u.encoding == "snappy"
	} else {
		j.variant, j.decode = "protobuf", loki.DecodeProto
		if u.encoding == "" {
			u.encoding = "snappy" // which the protocol implies
		}
		u.snappyInside = u.encoding != "snappy"
	}
	if _, refused := s.take(w, r, u, j); refused != nil {
		writeRefusal(w, refused)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}
