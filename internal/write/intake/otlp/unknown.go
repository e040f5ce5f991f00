package otlp

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// recordNames are the names, in lower case and without underscores, under which senders put records or their text.
var recordNames = []string{"resourcelogs", "scopelogs", "logrecords", "logrecord", "timeunixnano", "body", "message", "msg"}

// hasRecords skips the value of a member that OTLP does not have at its place, and reports whether that held log records.
// OTLP has a receiver ignore what it does not know, but success for records under a mistaken name would lose them.
func hasRecords(j *scan.JSON, key string) bool {
	if slices.Contains(recordNames, strings.ToLower(strings.ReplaceAll(key, "_", ""))) {
		return j.SkipsContent()
	}
	found := false
	switch j.Peek() {
	case '{':
		for ok := j.Enter('{'); ok; ok = j.More('}') {
			found = hasRecords(j, j.Key()) || found
		}
	case '[':
		for ok := j.Enter('['); ok; ok = j.More(']') {
			found = hasRecords(j, "") || found
		}
	default:
		j.Raw()
	}
	return found
}
