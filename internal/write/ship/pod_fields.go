package ship

import (
	"regexp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// PodLogs matches the kubelet's logs and their rotations, but not a ".tmp" that it is still compressing.
const PodLogs = "/var/log/pods/*/*/*[^p]"

// PodFields gives a pod's workload and labels by its UID, if they are known. It must not wait.
type PodFields func(uid string) (fields []line.Field, known bool)

// Containers are names of containers, in whatever pod.
type Containers []string

// hasLog goes by the path alone, so its answer never depends on the API server.
func (names Containers) hasLog(path string) bool {
	return len(names) > 0 && slices.ContainsFunc(podPaths, func(pattern *regexp.Regexp) bool {
		match := pattern.FindStringSubmatch(path)
		return match != nil && slices.Contains(names, match[pattern.SubexpIndex("container")])
	})
}

var podUID = regexp.MustCompile(`/pods/[^/_]+_[^/_]+_([^/_]+)/[^/]+/[^/]+$`)

// addTo returns the fields for the lines that are read from path now. Those lines go into
// a request whose bytes never change, so a retry has the same labels, whatever the pod's are by then.
func (lookUp PodFields) addTo(given []line.Field, path string) []line.Field {
	if lookUp == nil || !slices.ContainsFunc(podPaths, func(pattern *regexp.Regexp) bool { return pattern.MatchString(path) }) {
		return given
	}
	var added []line.Field
	known := false
	if match := podUID.FindStringSubmatch(path); match != nil {
		added, known = lookUp(match[1])
	}
	fields := slices.Clone(given)
	for _, field := range added {
		if !slices.ContainsFunc(given, func(f line.Field) bool { return f.Name == field.Name }) {
			fields = append(fields, field)
		}
	}
	if known && len(fields) <= parse.MaxFields {
		return fields
	}
	return append(fields[:min(len(fields), parse.MaxFields-1)], line.Field{Name: line.PodUnknownField, Value: "true"})
}
