package intake

import (
	"net/http"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardlight/shardlight/internal/write/intake/otlp"
)

const protobufType = "application/x-protobuf"

func (s *Service) serveOTLP(w http.ResponseWriter, r *http.Request) {
	j := &job{protocol: "otlp", variant: mediaType(r), hold: shortHold}
	switch j.variant {
	case protobufType:
		j.decode = otlp.DecodeProto
	case "application/json":
		j.decode = otlp.DecodeJSON
	default:
		writeRefusal(w, &refusal{http.StatusUnsupportedMediaType, "Content-Type must be application/x-protobuf or application/json"})
		return
	}
	if strings.Contains(strings.ToLower(r.UserAgent()), "collector") {
		j.hold = longHold
	}
	_, refused := s.take(w, r, s.uploadOf(w, r, MaxRequestBytes), j)

	// Success is an empty export response, and failure a google.rpc.Status.
	switch {
	case j.variant != protobufType && refused == nil:
		writeJSON(w, http.StatusOK, struct{}{})
	case j.variant != protobufType:
		writeJSON(w, refused.status, map[string]any{"code": grpcCode(refused.status), "message": refused.text})
	case refused == nil:
		w.Header().Set("Content-Type", protobufType)
	default:
		status := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), uint64(grpcCode(refused.status)))
		status = protowire.AppendString(protowire.AppendTag(status, 2, protowire.BytesType), refused.text)
		w.Header().Set("Content-Type", protobufType)
		w.WriteHeader(refused.status)
		_, _ = w.Write(status) // the sender may be gone
	}
}
