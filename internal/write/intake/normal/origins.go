package normal

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Origins returns the fields that a text gives by itself, and where in it each was read. It is the rules' Reader.
// Whatever the layout, a value that needed no decoding is a substring of the text, and that shows its place.
func Origins(text string) (origins []line.Origin) {
	readAlone(text, func(r *line.Record, _ *line.Unlisted) {
		origins = make([]line.Origin, 0, len(r.Fields))
		for _, f := range r.Fields {
			at := scan.OffsetIn(text, f.Value)
			if at < 0 {
				f.Value = strings.Clone(f.Value)
			}
			if scan.OffsetIn(text, f.Name) < 0 {
				f.Name = strings.Clone(f.Name)
			}
			origins = append(origins, line.Origin{Field: f, At: at})
		}
	})
	return origins
}
