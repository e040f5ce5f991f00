package ship

import (
	"regexp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// The kubelet writes a container's log under /var/log/pods, and links to it from /var/log/containers.
var podPaths = []*regexp.Regexp{
	regexp.MustCompile(`/pods/(?P<namespace>[^/_]+)_(?P<pod>[^/_]+)_[^/_]+/(?P<container>[^/]+)/\d+\.log[^/]*$`),
	regexp.MustCompile(`/containers/(?P<pod>[^/_]+)_(?P<namespace>[^/_]+)_(?P<container>[^/_]+)-[0-9a-f]{64}\.log$`),
}

// fieldsFor adds to the user's fields those that a file's path gives.
func fieldsFor(c *cursor, given []line.Field) []line.Field {
	fields := slices.Clone(given)
	add := func(name, value string) {
		taken := slices.ContainsFunc(fields, func(f line.Field) bool { return f.Name == name })
		if !taken && len(fields) < parse.MaxFields {
			fields = append(fields, line.Field{Name: name, Value: value})
		}
	}
	add(FileField, string(c.Path))
	for _, pattern := range podPaths {
		for _, path := range []filename{c.Log, c.Path} {
			for i, value := range pattern.FindStringSubmatch(string(path)) {
				if i > 0 {
					add(pattern.SubexpNames()[i], value)
				}
			}
		}
	}
	return fields
}
