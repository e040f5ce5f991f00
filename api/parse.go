package api

import (
	"errors"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// ParseLine decodes a line as json.Unmarshal would, several times as fast.
// The result keeps no reference to raw.
func ParseLine(raw []byte) (Line, error) {
	var line Line
	var arena scan.Arena
	var shardErr, timeErr error
	j := scan.NewJSON(string(raw), &arena)
	members := func() map[string]string {
		values := map[string]string{}
		for ok := j.Enter('{'); ok; ok = j.More('}') {
			name := j.Key()
			values[name] = j.String()
		}
		return values
	}
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		switch j.Key() {
		case "id":
			line.ID = j.String()
		case "shard":
			line.Shard, shardErr = strconv.Atoi(j.Raw())
		case "dataset":
			line.Dataset = j.String()
		case "cluster":
			line.Cluster = j.String()
		case "time":
			line.Time, timeErr = time.Parse(time.RFC3339, j.String())
		case "message":
			line.Message = j.String()
		case "fields":
			line.Fields = members()
		case "quoted":
			line.Quoted = members()
		case "quoted_names":
			line.QuotedNames = members()
		default:
			j.Raw()
		}
	}
	return line, errors.Join(j.Err(), shardErr, timeErr)
}
