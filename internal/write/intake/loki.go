package intake

import (
	"net/http"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/loki"
)

// Senders give up after 10 or 30 seconds. A refusal has to reach them first.
const (
	shortHold = 8 * time.Second
	longHold  = 25 * time.Second
)

func (s *Service) serveLoki(w http.ResponseWriter, r *http.Request) {
	u := s.uploadOf(w, r, MaxRequestBytes)
	j := &job{protocol: "loki", variant: "json", hold: longHold, decode: loki.DecodeJSON}
	if mediaType(r) != "application/json" {
		j.variant, j.decode = "protobuf", loki.DecodeProto
		if u.encoding == "" {
			u.encoding = "snappy" // which the protocol implies
		}
		u.snappyInside = u.encoding != "snappy"
	}
	if agent := strings.ToLower(r.UserAgent()); strings.Contains(agent, "alloy") || strings.Contains(agent, "promtail") {
		j.hold = shortHold
	}
	if _, refused := s.take(w, r, u, j); refused != nil {
		writeRefusal(w, refused)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}
