package intake

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// maxSettingsBytes bounds a template, policy or pipeline. Filebeat's template is about 1 MB.
const maxSettingsBytes = 4 << 20

// settingsPaths are the first parts of the paths at which senders store templates,
// policies and pipelines before they send.
var settingsPaths = []string{"_index_template", "_template", "_component_template", "_ilm", "_data_stream", "_ingest", "_alias"}

// handshakeHandler returns the handler of what senders ask before they send, or nil for any other
// request. Settings mean nothing here, so each is reported as present or as stored, unless that
// would promise that lines are deleted or changed.
func (s *Service) handshakeHandler(method string, parts []string) http.HandlerFunc {
	first, last, reads := parts[0], parts[len(parts)-1], method == http.MethodGet || method == http.MethodHead
	isIndex := first != "" && first[0] != '_' && len(parts) == 1
	switch {
	case method == http.MethodDelete:
		return refusingMethod("nothing is deleted through Elasticsearch's API")
	case first == "" && !reads:
		return refusingMethod("send logs to " + linesPath + " or /_bulk")
	case !reads && (isIndex || slices.Contains(settingsPaths, first) && !strings.HasPrefix(last, "_")):
		return func(w http.ResponseWriter, r *http.Request) { s.serveSettings(w, r, parts) }
	case !reads:
		return nil
	case first == "":
		return replying(object{
			"name": "shardlight", "cluster_name": "shardlight", "cluster_uuid": s.config.ClusterID(),
			"version": object{"number": s.config.ElasticVersion, "build_flavor": "default"},
		})
	case first == "_cluster", first == "_cat":
		return replying(object{"cluster_name": "shardlight", "status": "green"})
	case first == "_license":
		return replying(object{"license": object{"uid": "shardlight", "type": "basic", "mode": "basic", "status": "active"}})
	case first == "_nodes" && last == "ingest": // A Beat would want its modules' processors on each node listed.
		return replying(object{"cluster_name": "shardlight", "nodes": object{}})
	case first == "_nodes":
		return s.serveNodes
	case first == "_xpack":
		return replying(object{"features": object{"ilm": object{"available": true, "enabled": true}}})
	case isIndex, slices.Contains(settingsPaths, first):
		return replying(object{})
	}
	return nil
}

func replying(body object) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, body) }
}

func refusingMethod(text string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		writeElasticRefusal(w, &refusal{http.StatusMethodNotAllowed, text})
	}
}

func (s *Service) serveSettings(w http.ResponseWriter, r *http.Request, parts []string) {
	j := &job{protocol: "bulk", hold: holdFor(r, elasticSenders), decode: func(_ *normal.Builder, body string) error { return checkSettings(parts, body) }}
	if _, refused := s.take(w, r, s.uploadOf(w, r, maxSettingsBytes), j); refused != nil {
		writeElasticRefusal(w, refused)
		return
	}
	writeJSON(w, http.StatusOK, object{"acknowledged": true})
}

// beatsPipeline matches the names of the pipelines that come with a Beat's
// modules. They remove only the fields that they have parsed into others.
var beatsPipeline = regexp.MustCompile(`^[a-z]+beat-\d+\.\d+`)

// additive are the processors that only derive fields from a document. If one
// is not run, nothing is stored that its author meant to hide.
var additive = []string{"append", "bytes", "community_id", "convert", "csv", "date", "dissect", "dot_expander", "geoip", "grok", "json", "kv",
	"lowercase", "network_direction", "registered_domain", "rename", "split", "trim", "uppercase", "uri_parts", "urldecode", "user_agent"}

// checkSettings refuses settings that would have Elasticsearch delete lines, or
// hide part of them.
func checkSettings(parts []string, body string) error {
	if normal.Blank(strings.TrimSpace(body)) {
		return nil
	}
	var value any
	if err := json.Unmarshal([]byte(body), &value); err != nil {
		return errors.New("the settings are not JSON")
	}
	stock := beatsPipeline.MatchString(parts[len(parts)-1])
	return eachMember(value, "", func(parent, name string, value any) error {
		switch {
		case parent == "processors" || parent == "on_failure":
			options, _ := value.(object)
			hides := name == "redact" || !stock && !slices.Contains(additive, name) && (name != "set" || options["override"] != false)
			if parts[0] == "_ingest" && hides {
				return fmt.Errorf("pipelines are not run, so the %.40q processor would hide nothing: do that in the sender", name)
			}
		case parts[0] == "_ilm" && name == "delete", name == "data_retention" && parent != "properties" && value != nil:
			return errors.New(`lifecycles are not run, so this would delete nothing: use "shardlight admin retention"`)
		case parent == "_source" && (name == "excludes" || name == "includes"):
			return errors.New("mappings are not applied, so this would hide nothing: remove those fields in the sender")
		}
		return nil
	})
}

// eachMember calls f for every member of every object in value, with the name
// of the member that holds its object, until f fails.
func eachMember(value any, parent string, f func(parent, name string, value any) error) error {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			if err := eachMember(element, parent, f); err != nil {
				return err
			}
		}
	case object:
		for name, member := range value {
			if err := f(parent, name, member); err != nil {
				return err
			}
			if err := eachMember(member, name, f); err != nil {
				return err
			}
		}
	}
	return nil
}
