package pushed

import "strings"

// Ingest mixes a push's labels with the fields that it reads from the text. These hidden fields tell them apart again.

// LabelsField lists the labels that came with the line, from its stream or its metadata, joined by LabelSeparator.
// The one that names its service comes first.
const LabelsField, LabelSeparator = "\x00labels", ","

// ServiceLabels are those of a stream from which Loki takes its service_name, the best first.
var ServiceLabels = []string{
	"service_name", "service", "app", "application", "app_name", "name", "app_kubernetes_io_name",
	"container", "container_name", "k8s_container_name", "component", "workload", "job", "k8s_job_name",
}

// UnknownService is the service of a stream that names none.
const UnknownService = "unknown_service"

const labelPrefix = "\x00label:"

// FieldFor returns the hidden field that has a pushed label, in the few lines whose other fields would give another value.
func FieldFor(label string) string { return labelPrefix + label }

// LabelIn is the inverse of FieldFor.
func LabelIn(field string) (label string, ok bool) { return strings.CutPrefix(field, labelPrefix) }
