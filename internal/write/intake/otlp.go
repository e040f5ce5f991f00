package intake

import (
	"net/http"

	"github.com/shardlight/shardlight/internal/model/otlpstatus"
	"github.com/shardlight/shardlight/internal/write/intake/otlp"
)

func (s *Service) serveOTLP(w http.ResponseWriter, r *http.Request) {
	j := &job{protocol: "otlp", variant: mediaType(r), hold: holdFor(r, otlpSenders)}
	switch {
	case r.Method != http.MethodPost:
		w.Header().Set("Allow", http.MethodPost)
		otlpstatus.Write(w, r, http.StatusMethodNotAllowed, "send logs with POST")
		return
	case j.variant == otlpstatus.ProtobufType:
		j.decode = otlp.DecodeProto
	case j.variant == "application/json":
		j.decode = otlp.DecodeJSON
	default:
		otlpstatus.Write(w, r, http.StatusUnsupportedMediaType, "Content-Type must be application/x-protobuf or application/json")
		return
	}
	_, refused := s.take(w, r, s.uploadOf(w, r, MaxRequestBytes), j)

	// Success is an empty export response.
	switch {
	case refused != nil:
		otlpstatus.Write(w, r, refused.status, refused.text)
	case j.variant == otlpstatus.ProtobufType:
		w.Header().Set("Content-Type", otlpstatus.ProtobufType)
	default:
		writeJSON(w, http.StatusOK, struct{}{})
	}
}
