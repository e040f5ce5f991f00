package intake

import (
	"bufio"
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/write/intake/bulk"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// fluentBitReplyBytes is the longest reply that Fluent Bit reads by default. It
// takes a longer one for a failure, and sends the lines again without end.
const fluentBitReplyBytes = 512_000

var replyBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}

// ownPaths are the gateway's paths of one part, which are no index's.
var ownPaths = []string{"/metrics", "/healthz", "/ready"}

// isElastic reports whether a request is one of Elasticsearch's. Those have a
// part such as _bulk or _doc early in the path, or else check or create an index.
func isElastic(r *http.Request) bool {
	path := r.URL.Path
	if strings.HasPrefix(path, "/api/") || strings.HasPrefix(path, "/loki/api/") || slices.Contains(ownPaths, path) {
		return strings.HasSuffix(path, "/_bulk") || strings.HasSuffix(path, "/_doc")
	}
	return strings.Contains(path, "/_") || (r.Method == http.MethodHead || r.Method == http.MethodPut) && isIndexPath(r)
}

// isIndexPath looks at the path as it was sent, since a name with date math has an escaped slash.
func isIndexPath(r *http.Request) bool { return strings.Count(r.URL.EscapedPath(), "/") == 1 }

// pathParts splits the path before it unescapes it, for the same reason.
func pathParts(r *http.Request) []string {
	parts := strings.Split(strings.TrimSuffix(strings.TrimPrefix(r.URL.EscapedPath(), "/"), "/"), "/")
	for i, part := range parts {
		parts[i], _ = url.PathUnescape(part) // EscapedPath returns only valid escapes
	}
	return parts
}

// elasticHandler returns the handler of one of Elasticsearch's requests, or nil if that request is not served.
func (s *Service) elasticHandler(r *http.Request) http.HandlerFunc {
	parts := pathParts(r)
	first, last := parts[0], parts[len(parts)-1]
	writes := r.Method == http.MethodPost || r.Method == http.MethodPut
	switch {
	case writes && first == "_bulk":
		return func(w http.ResponseWriter, r *http.Request) { s.serveBulk(w, r, "") }
	case writes && last == "_bulk":
		return func(w http.ResponseWriter, r *http.Request) { s.serveBulk(w, r, first) }
	case writes && last == "_doc":
		return func(w http.ResponseWriter, r *http.Request) { s.serveDocument(w, r, first, "") }
	case writes && len(parts) > 2 && (parts[1] == "_doc" || parts[1] == "_create"):
		return func(w http.ResponseWriter, r *http.Request) {
			s.serveDocument(w, r, first, strings.Join(parts[2:], "/"))
		}
	}
	return s.handshakeHandler(r.Method, parts)
}

func (s *Service) serveElastic(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Elastic-Product", "Elasticsearch") // official clients refuse to go on without it
	if handler := s.elasticHandler(r); handler != nil {
		handler(w, r)
		return
	}
	writeElasticRefusal(w, &refusal{http.StatusNotFound, "of Elasticsearch's API, only indexing and its handshakes are served"})
}

// serveBulk fails whole requests, never single items, which some senders drop
// and others take for success.
func (s *Service) serveBulk(w http.ResponseWriter, r *http.Request, index string) {
	request := bulk.Request{Index: index}
	j := &job{protocol: "bulk", variant: index, hold: holdFor(r, elasticSenders), decode: request.Decode, identified: request.Identified}
	j.rewind = func() { request = bulk.Request{Index: index} }
	if _, refused := s.take(w, r, s.uploadOf(w, r, MaxBulkBytes), j); refused != nil {
		writeElasticRefusal(w, refused)
		return
	}
	if strings.HasPrefix(strings.ToLower(r.UserAgent()), "fluent-bit") {
		request.LimitReply(fluentBitReplyBytes)
	}
	w.Header().Set("Content-Type", "application/json")
	reply := replyBuffers.Get().(*bufio.Writer)
	defer replyBuffers.Put(reply)
	defer reply.Reset(nil)
	reply.Reset(w)
	request.WriteReply(reply)
	_ = reply.Flush() // the sender may be gone
}

// serveDocument saves one document. With an ID, a retry is stored once.
func (s *Service) serveDocument(w http.ResponseWriter, r *http.Request, index, id string) {
	j := &job{protocol: "bulk", variant: index + "/_doc", hold: holdFor(r, elasticSenders), decode: func(b *normal.Builder, body string) error {
		text, err := textOf(body)
		if err != nil {
			return err
		}
		if text != body {
			b.Regroup() // the base rules read UTF-16 as bytes here
		}
		bulk.AddDocument(b, strings.TrimSpace(text), index, id)
		return nil
	}}
	if id != "" {
		j.variant += "/" + id
		j.identified = func() bool { return true }
	}
	if _, refused := s.take(w, r, s.uploadOf(w, r, MaxRequestBytes), j); refused != nil {
		writeElasticRefusal(w, refused)
		return
	}
	// Typed clients need every one of these members.
	writeJSON(w, http.StatusCreated, object{
		"_index": index, "_id": cmp.Or(id, "_"), "_version": 1, "_seq_no": 0, "_primary_term": 1, "result": "created",
		"_shards": object{"total": 1, "successful": 1, "failed": 0},
	})
}

type object = map[string]any

func writeElasticRefusal(w http.ResponseWriter, r *refusal) {
	kind := "illegal_argument_exception"
	if r.status == http.StatusServiceUnavailable {
		kind = "unavailable_shards_exception"
	}
	writeJSON(w, r.status, object{"error": object{"type": kind, "reason": r.text}, "status": r.status})
}
