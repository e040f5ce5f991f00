package settings

import (
	"cmp"
	"slices"

	"go.yaml.in/yaml/v4"
)

// maxExpandedBytes bounds a file with its aliases written out.
const maxExpandedBytes = 8 << 20

// maxKeys is more than any section may have. The YAML package compares each pair of a mapping's keys.
const maxKeys = 1024

// ownTags are those that YAML defines.
var ownTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!null", "!!timestamp", "!!binary", "!!seq", "!!map", "!!merge"}

// sizes has the bytes that each anchored node stands for.
type sizes map[*yaml.Node]int

// of measures a node, and puts in the place of each alias the node that it names. An anchor comes before its aliases.
func (anchors sizes) of(node *yaml.Node) (int, error) {
	size := 1 + len(node.Value) + len(node.Tag) + anchors[node.Alias]
	if node.Kind == yaml.MappingNode && len(node.Content) > 2*maxKeys {
		return 0, errorAt(node.Line, "%d entries are more than any section may have", len(node.Content)/2)
	}
	if node.Kind == yaml.AliasNode && anchors[node.Alias] == 0 {
		return 0, errorAt(node.Line, "the anchor %.80q contains itself", node.Value)
	}
	if node.Tag != "" && !slices.Contains(ownTags, node.Tag) {
		return 0, errorAt(node.Line, "YAML takes %.80q for a tag, and would leave it out: put the whole value in quotes", node.Tag)
	}
	for i, child := range node.Content {
		more, err := anchors.of(child)
		if err != nil {
			return 0, err
		}
		size, node.Content[i] = size+more, cmp.Or(child.Alias, child)
		if size > maxExpandedBytes {
			return 0, errorAt(child.Line, "with its aliases written out, the file is over %d MiB", maxExpandedBytes>>20)
		}
	}
	if node.Anchor != "" {
		anchors[node] = size
	}
	return size, refuseRepeatedKey(node)
}

// refuseRepeatedKey stops at the first. The YAML package makes an error for each pair of equal keys.
func refuseRepeatedKey(node *yaml.Node) error {
	type key struct {
		kind  yaml.Kind
		value string
	}
	lines := map[key]int{}
	for i := 0; node.Kind == yaml.MappingNode && i < len(node.Content); i += 2 {
		each := node.Content[i]
		if first, seen := lines[key{each.Kind, each.Value}]; seen {
			return errorAt(each.Line, "mapping key %.80q already defined at line %d", each.Value, first)
		}
		lines[key{each.Kind, each.Value}] = each.Line
	}
	return nil
}
