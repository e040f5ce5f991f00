// Package loki serves Loki's read API, so that Grafana's data source and other clients of Loki can read lines.
//
// A request becomes one or more calls of package search, with plans from package logql. So it is
// admitted, kept to its caller's datasets and hedged as any other. Loki's replies have no place for a verdict.
// Each is therefore made whole before it is sent, and is a 503 unless every call was complete.
package loki

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/read/explore"
	"github.com/shardlight/shardlight/internal/read/search"
)

// Prefix starts every path.
const Prefix = "/loki/api/v1/"

// writeTimeout is how long a reader may take over a reply, or over one message of a tail.
const writeTimeout = 30 * time.Second

type service struct {
	searches *search.Service
	explore  explore.Calls
	settings func() settings.Set
}

// Routes adds the endpoints to a gateway's mux.
func Routes(mux *http.ServeMux, searches *search.Service, calls explore.Calls, current func() settings.Set) {
	s := &service{searches: searches, explore: calls, settings: current}
	for path, serve := range map[string]func(*request) (any, error){
		"query":                        serveQuery,
		"query_range":                  serveQueryRange,
		"labels":                       serveLabels,
		"label/{name}/values":          serveLabelValues,
		"series":                       serveSeries,
		"index/stats":                  serveIndexStats,
		"index/volume":                 serveVolume,
		"detected_labels":              serveDetectedLabels,
		"detected_fields":              serveDetectedFields,
		"detected_field/{name}/values": serveDetectedValues,
		"patterns":                     servePatterns,
	} {
		mux.Handle("GET "+Prefix+path, s.endpoint(serve))
		mux.Handle("POST "+Prefix+path, s.endpoint(serve))
	}
	mux.Handle("GET "+Prefix+"drilldown-limits", s.endpoint(serveLimits))
	mux.Handle("GET "+Prefix+"tail", s.endpoint(serveTail))
	mux.Handle(Prefix, s.endpoint(func(*request) (any, error) { return nil, errNoEndpoint }))
}

var errNoEndpoint = errors.New("this endpoint of Loki's API is not supported")

// object is a JSON object in a reply, and encoded a whole reply that is JSON already.
type (
	object  = map[string]any
	encoded []byte
)

func success(data any) object { return object{"status": "success", "data": data} }

// endpoint sends what serve returns, unless that is nil.
func (s *service) endpoint(serve func(*request) (any, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, httpRequest *http.Request) {
		r := &request{Request: httpRequest, service: s, writer: w}
		defer r.release()
		var reply any
		err := r.open()
		if err == nil {
			reply, err = serve(r)
		}
		if err != nil {
			r.refuse(err)
		} else if reply != nil {
			r.send(http.StatusOK, reply)
		}
	})
}

func (r *request) refuse(err error) {
	status, entry := search.StatusOf(err), r.auditEntry()
	if errors.Is(err, search.ErrBusy) {
		err = fmt.Errorf("the gateway is %w: try again shortly", err)
	}
	reply := object{"status": "error", "message": err.Error(), "error": err.Error()}
	entry.Verdict, entry.Lines = "", 0
	if partial, ok := errors.AsType[partialError](err); ok {
		status, reply["missing"], entry.Verdict = http.StatusServiceUnavailable, []api.Missing(partial), string(api.Partial)
	} else if errors.Is(err, errNoEndpoint) {
		status = http.StatusNotFound
	} else if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		status = http.StatusServiceUnavailable
	}
	if status >= http.StatusTooManyRequests {
		r.writer.Header().Set("Retry-After", "1")
	}
	r.send(status, reply)
}

func (r *request) send(status int, reply any) {
	text, ok := reply.(encoded)
	if !ok {
		text, _ = json.Marshal(reply) // It is plain data.
	}
	header := r.writer.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Cache-Control", "no-store")
	header.Set("Content-Length", strconv.Itoa(len(text)))
	_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(writeTimeout)) // only a test's recorder lacks one
	r.writer.WriteHeader(status)
	_, _ = r.writer.Write(text) // the client may be gone
}

// partialError lists the shards that an answer lacks, of which there are some.
type partialError []api.Missing

func (e partialError) Error() string { return "the answer would be partial: " + e.describe() }

func (e partialError) describe() string {
	var shards []string
	for _, m := range e {
		shards = append(shards, path.Join(m.Cluster, strconv.Itoa(m.Shard)))
	}
	return fmt.Sprintf("shards %v are missing (%s: %s)", shards, e[0].Name(), e[0].Reason)
}
