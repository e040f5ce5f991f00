package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

const checksumKey = "checksum"

// keysOfFirstFormat are all that a manifest without a checksum can have. Any other is a damaged one of these.
var keysOfFirstFormat = []string{
	"version", "cluster", "shards", "since", "started", "revoked", "files", "datasets", "deletions", "deleted_before", "horizon", "lineage", "repeated_lines",
}

// checksumOf does not depend on the spacing of a manifest's JSON, so line ends may change on the way.
func checksumOf(data []byte) string {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(data, &members) // It has been encoded or decoded already.
	delete(members, checksumKey)
	compact, _ := json.Marshal(members)
	return fingerprint(string(compact))
}

// checkText takes the text that the manifest was decoded from.
func (m *Manifest) checkText(data []byte) error {
	if m.Version > 1 {
		if m.Checksum != checksumOf(data) {
			return errors.New("its checksum is wrong")
		}
		return nil
	}
	var members map[string]json.RawMessage
	_ = json.Unmarshal(data, &members) // It has been decoded already.
	for key := range members {
		if !slices.Contains(keysOfFirstFormat, key) {
			return fmt.Errorf("it has the unknown key %q", key)
		}
	}
	return nil
}
