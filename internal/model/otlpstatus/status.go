// Package otlpstatus writes refusals as OTLP requires them: as a google.rpc.Status, in the
// content type of the request. An exporter shows that message to its operator, and ignores any other.
package otlpstatus

import (
	"encoding/json"
	"mime"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"
)

// ProtobufType is the content type of OTLP in protobuf.
const ProtobufType = "application/x-protobuf"

var exportPaths = []string{"/v1/logs", "/v1/traces", "/v1/metrics", "/v1development/profiles"}

// IsExport reports whether a request goes to one of OTLP's paths, served or not. Loki has them under /otlp.
func IsExport(r *http.Request) bool {
	return slices.Contains(exportPaths, strings.TrimPrefix(r.URL.Path, "/otlp"))
}

// Write replies to r with an HTTP status and its reason.
func Write(w http.ResponseWriter, r *http.Request, status int, text string) {
	if media, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); media != ProtobufType {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(map[string]any{"code": Code(status), "message": text}) // the sender may be gone
		return
	}
	body := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), uint64(Code(status)))
	body = protowire.AppendString(protowire.AppendTag(body, 2, protowire.BytesType), strings.ToValidUTF8(text, "\uFFFD"))
	w.Header().Set("Content-Type", ProtobufType)
	w.WriteHeader(status)
	_, _ = w.Write(body) // the sender may be gone
}

// Code returns the gRPC code of an HTTP status. It gives UNAVAILABLE for what can be
// retried, since exporters drop their data on nearly every other code.
func Code(status int) codes.Code {
	switch status {
	case http.StatusServiceUnavailable:
		return codes.Unavailable
	case http.StatusUnauthorized:
		return codes.Unauthenticated
	case http.StatusForbidden:
		return codes.PermissionDenied
	case http.StatusRequestEntityTooLarge:
		return codes.ResourceExhausted
	case http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusUnsupportedMediaType:
		return codes.Unimplemented
	}
	return codes.InvalidArgument
}
