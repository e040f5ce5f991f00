package intake

import (
	"bufio"
	"net/http"
	"strings"

	"github.com/shardlight/shardlight/internal/intake/bulk"
	"github.com/shardlight/shardlight/internal/intake/normal"
)

// isElastic reports whether a path is one of Elasticsearch's: /_bulk,
// /INDEX/_bulk, /INDEX/TYPE/_bulk, /INDEX/_doc, or a handshake.
func isElastic(path string) bool {
	return strings.HasPrefix(path, "/_") || strings.HasSuffix(path, "/_bulk") || strings.HasSuffix(path, "/_doc")
}

func (s *Service) serveElastic(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Elastic-Product", "Elasticsearch") // official clients refuse to go on without it
	first, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	writes := r.Method == http.MethodPost || r.Method == http.MethodPut
	switch {
	case writes && first == "_bulk":
		s.serveBulk(w, r, "")
	case writes && strings.HasSuffix(r.URL.Path, "/_bulk"):
		s.serveBulk(w, r, first)
	case writes && strings.HasSuffix(r.URL.Path, "/_doc"):
		s.serveDocument(w, r, first)
	default:
		s.serveHandshake(w, r, first)
	}
}

// serveBulk fails whole requests, never single items, which some senders drop
// and others take for success.
func (s *Service) serveBulk(w http.ResponseWriter, r *http.Request, index string) {
	request := bulk.Request{Index: index}
	j := &job{protocol: "bulk", variant: index, hold: longHold, decode: request.Decode, identified: request.Identified}
	if _, refused := s.take(w, r, s.uploadOf(w, r, MaxBulkBytes), j); refused != nil {
		writeElasticRefusal(w, refused)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	reply := bufio.NewWriterSize(w, 16<<10)
	request.WriteReply(reply)
	_ = reply.Flush() // the sender may be gone
}

func (s *Service) serveDocument(w http.ResponseWriter, r *http.Request, index string) {
	j := &job{protocol: "bulk", variant: index + "/_doc", hold: longHold, decode: func(b *normal.Builder, body string) error {
		bulk.AddDocument(b, strings.TrimSpace(body), index, "")
		return nil
	}}
	if _, refused := s.take(w, r, s.uploadOf(w, r, MaxRequestBytes), j); refused != nil {
		writeElasticRefusal(w, refused)
		return
	}
	writeJSON(w, http.StatusCreated, object{"_index": index, "result": "created"})
}

type object = map[string]any

// serveHandshake answers what senders ask before they send. Templates, policies
// and pipelines mean nothing here, so each is reported as present or as stored.
func (s *Service) serveHandshake(w http.ResponseWriter, r *http.Request, first string) {
	switch first {
	case "":
		if r.Method != http.MethodGet && r.Method != http.MethodHead {
			writeElasticRefusal(w, &refusal{http.StatusMethodNotAllowed, "send logs to " + linesPath + " or /_bulk"})
			return
		}
		writeJSON(w, http.StatusOK, object{
			"name": "shardlight", "cluster_name": "shardlight", "cluster_uuid": s.config.ClusterID(),
			"version": object{"number": s.config.ElasticVersion, "build_flavor": "default"},
		})
	case "_cluster", "_cat":
		writeJSON(w, http.StatusOK, object{"cluster_name": "shardlight", "status": "green"})
	case "_license":
		writeJSON(w, http.StatusOK, object{"license": object{"uid": "shardlight", "type": "basic", "mode": "basic", "status": "active"}})
	case "_index_template", "_template", "_component_template", "_ilm", "_data_stream", "_ingest", "_xpack":
		reply := object{}
		if r.Method == http.MethodPut || r.Method == http.MethodPost {
			reply["acknowledged"] = true
		}
		writeJSON(w, http.StatusOK, reply)
	default:
		writeElasticRefusal(w, &refusal{http.StatusNotFound, "of Elasticsearch's API, only _bulk and its handshakes are served"})
	}
}

func writeElasticRefusal(w http.ResponseWriter, r *refusal) {
	kind := "illegal_argument_exception"
	if r.status == http.StatusServiceUnavailable {
		kind = "unavailable_shards_exception"
	}
	writeJSON(w, r.status, object{"error": object{"type": kind, "reason": r.text}, "status": r.status})
}
