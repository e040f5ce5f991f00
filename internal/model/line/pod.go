package line

import "strings"

// The fields that `ship --kubernetes` takes from the API server.
const (
	WorkloadField  = "workload"
	PodLabelPrefix = "pod_labels."
	// PodUnknownField marks a line that lacks some of those, since they were not known when it was read.
	PodUnknownField = "pod_labels_unknown"
)

// IsPodField reports whether a name is one that PodUnknownField leaves in doubt.
func IsPodField(name string) bool {
	return name == WorkloadField || strings.HasPrefix(name, PodLabelPrefix)
}
