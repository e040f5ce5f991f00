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
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		switch j.Key() {
		case "id":
			line.ID = j.String()
		case "shard":
			line.Shard, shardErr = strconv.Atoi(j.Raw())
		case "time":
			line.Time, timeErr = time.Parse(time.RFC3339, j.String())
		case "message":
			line.Message = j.String()
		case "fields":
			line.Fields = map[string]string{}
			for ok := j.Enter('{'); ok; ok = j.More('}') {
				name := j.Key()
				line.Fields[name] = j.String()
			}
		default:
			j.Raw()
		}
	}
	return line, errors.Join(j.Err(), shardErr, timeErr)
}
