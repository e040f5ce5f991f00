package settings

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

func errorAt(line int, format string, args ...any) error {
	return fmt.Errorf("line %d: %s", line, fmt.Sprintf(format, args...))
}

// withLine words the library's error, if any, as errorAt does.
func withLine(err error) error {
	if load, ok := errors.AsType[*yaml.LoadError](err); ok && load.Mark.Line > 0 {
		return errorAt(load.Mark.Line, "%s", load.Message)
	}
	return err
}

// withFalseSpace adds to err the first character that looks like a space in an editor, and is none to YAML.
func withFalseSpace(err error, text string) error {
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		switch {
		case strings.TrimSpace(line) == "":
		case strings.HasPrefix(strings.TrimLeft(line, " "), "\t"):
			return fmt.Errorf("%w; line %d has a tab, and YAML is indented with spaces", err, i+1)
		case strings.Contains(line, "\u00a0"):
			return fmt.Errorf("%w; line %d has a no-break space, which YAML takes for text", err, i+1)
		}
	}
	return err
}

func unknownKey(key *yaml.Node, known []string) error {
	return errorAt(key.Line, "unknown key %q; the keys here are: %s", key.Value, strings.Join(known, ", "))
}

type pair struct{ key, value *yaml.Node }

// pairsOf returns the keys and values of a mapping, with those that it merges in by "<<". what names it in an error.
func pairsOf(node *yaml.Node, what string) (pairs []pair, err error) {
	if node.Kind != yaml.MappingNode {
		return nil, errorAt(node.Line, "%s must be keys with values, or {} for none", what)
	}
	var merged []*yaml.Node
	seen := map[string]bool{}
	for i := 0; i < len(node.Content); i += 2 {
		key, value := node.Content[i], node.Content[i+1]
		switch {
		case key.ShortTag() == "!!merge" && value.Kind == yaml.SequenceNode:
			merged = append(merged, value.Content...)
		case key.ShortTag() == "!!merge":
			merged = append(merged, value)
		case seen[key.Value]:
			return nil, errorAt(key.Line, "the key %q is repeated", key.Value)
		default:
			pairs, seen[key.Value] = append(pairs, pair{key, value}), true
		}
	}
	for _, other := range merged {
		more, err := pairsOf(other, what)
		if err != nil {
			return nil, err
		}
		for _, p := range more {
			if !seen[p.key.Value] {
				pairs, seen[p.key.Value] = append(pairs, p), true
			}
		}
	}
	return pairs, nil
}

// namedItemsOf returns the items of a list, each under the value of its key "name".
func namedItemsOf(node *yaml.Node, what string) (items []pair, _ error) {
	if node.Kind != yaml.SequenceNode {
		return nil, errorAt(node.Line, "%s must be a list, or [] for none", what)
	}
	seen := map[string]bool{}
	for _, item := range node.Content {
		pairs, err := pairsOf(item, "an item of "+what)
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(pairs, func(p pair) bool { return p.key.Value == "name" })
		if i < 0 {
			return nil, errorAt(item.Line, "an entry of %s has no name", what)
		}
		name := pairs[i].value
		if seen[name.Value] {
			return nil, errorAt(name.Line, "the name %q is repeated", name.Value)
		}
		items, seen[name.Value] = append(items, pair{name, item}), true
	}
	return items, nil
}

// checkShape refuses what decoding into typ would pass over in silence: an unknown key, or a key with no value.
func checkShape(node *yaml.Node, typ reflect.Type, what string) error {
	switch {
	case node.ShortTag() == "!!null":
		return errorAt(node.Line, "%s has no value", what)
	case reflect.PointerTo(typ).Implements(reflect.TypeFor[yaml.Unmarshaler]()):
		return nil
	case typ.Kind() == reflect.Pointer:
		return checkShape(node, typ.Elem(), what)
	case typ.Kind() == reflect.Slice:
		if node.Kind != yaml.SequenceNode {
			return errorAt(node.Line, "%s must be a list", what)
		}
		for _, item := range node.Content {
			if err := checkShape(item, typ.Elem(), "an item of "+what); err != nil {
				return err
			}
		}
	case typ.Kind() == reflect.Map:
		pairs, err := pairsOf(node, what)
		for _, p := range pairs {
			err = cmp.Or(err, checkShape(p.value, typ.Elem(), p.key.Value))
		}
		return err
	case typ.Kind() == reflect.Float64:
		var number float64
		if node.Decode(&number) != nil || math.IsNaN(number) || math.IsInf(number, 0) {
			return errorAt(node.Line, "%s must be a number, such as 0.01", what)
		}
	case typ.Kind() == reflect.Struct:
		return checkFields(node, typ, what)
	}
	return nil
}

func checkFields(node *yaml.Node, typ reflect.Type, what string) error {
	var known []string
	for field := range typ.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		known = append(known, name)
	}
	pairs, err := pairsOf(node, what)
	for _, p := range pairs {
		i := slices.Index(known, p.key.Value)
		if i < 0 {
			return unknownKey(p.key, known)
		}
		if err := checkShape(p.value, typ.Field(i).Type, p.key.Value); err != nil {
			return err
		}
	}
	return err
}

// parseScalar is the UnmarshalYAML of a type that is written as one word.
func parseScalar[T any](node *yaml.Node, value *T, parse func(string) (T, error)) (err error) {
	if node.Kind != yaml.ScalarNode {
		return errors.New("a single value belongs here, and not a list or keys")
	}
	*value, err = parse(node.Value)
	return err
}

// plain is a word that needs no quotes.
func plain(word string) *yaml.Node { return &yaml.Node{Kind: yaml.ScalarNode, Value: word} }

func nodeOf(value any) *yaml.Node {
	node := new(yaml.Node)
	if err := node.Encode(value); err != nil {
		panic(err) // A kind's type is plain data.
	}
	return node
}

func format(node *yaml.Node) string {
	text, err := yaml.Dump(node, yaml.WithIndent(2), yaml.WithLineWidth(-1))
	if err != nil {
		panic(err) // nodeOf made it.
	}
	return string(text)
}

func oneLine(value any) string {
	if value == nil {
		return ""
	}
	node := nodeOf(value)
	if node.Kind != yaml.ScalarNode {
		node.Style = yaml.FlowStyle
	}
	return strings.TrimSpace(format(node))
}
