package template

import (
	"slices"
	"strings"
)

// Set is some patterns, which divide templates among them. Where several stand for a template, it belongs
// to the one that is the most specific at the first token in which they differ. The zero value is an empty Set.
type Set struct {
	// Patterns are in the order of their adding.
	Patterns []string
	places   map[string]int
	root     node
	// general says that some pattern stands for more than the template that it spells.
	general bool
}

// node is the patterns that start with some tokens. number is the place of the one that ends there, plus one.
type node struct {
	// token is the last of those. Most nodes have one child, which needs no map.
	token    string
	children []*node
	byToken  map[string]*node
	number   int
}

func (n *node) child(token string) *node {
	if len(n.children) == 1 && n.children[0].token == token {
		return n.children[0]
	}
	return n.byToken[token]
}

func (n *node) addChild(token string) *node {
	child := &node{token: token}
	if len(n.children) == 1 {
		n.byToken = map[string]*node{n.children[0].token: n.children[0]}
	}
	if n.byToken != nil {
		n.byToken[token] = child
	}
	n.children = append(n.children, child)
	return child
}

// NewSet returns the Set of some patterns.
func NewSet(patterns []string) *Set {
	s := new(Set)
	for _, pattern := range patterns {
		s.Add(pattern)
	}
	return s
}

// Add puts a pattern last in Patterns.
func (s *Set) Add(pattern string) {
	s.general = s.general || strings.Contains(pattern, AnyWord) || strings.Contains(pattern, "<!") || strings.HasSuffix(pattern, Rest) && len(pattern) < cutBytes+len(Rest)
	n := &s.root
	for _, token := range tokensOf(pattern) {
		child := n.child(token)
		if child == nil {
			child = n.addChild(token)
		}
		n = child
	}
	if s.places == nil {
		s.places = map[string]int{}
	}
	s.places[pattern] = len(s.Patterns)
	s.Patterns = append(s.Patterns, pattern)
	n.number = len(s.Patterns)
}

// Place returns the place of one of the Set's own patterns.
func (s *Set) Place(pattern string) int { return s.places[pattern] }

// Find returns the place of the pattern to which a template belongs, or -1.
func (s *Set) Find(template string) int {
	place, exact := s.places[template]
	switch {
	case exact:
		return place
	case s.general:
		return s.root.find(template) - 1
	}
	return -1
}

func (n *node) find(template string) (number int) {
	if n == nil {
		return 0
	}
	if template == "" {
		return n.number
	}
	token, rest := cutToken(template)
	number = n.child(token).find(rest)
	for _, marker := range [...]string{FailureWord, AnyWord} {
		if number != 0 {
			return number
		}
		if next := n.child(marker); next != nil && token != marker && fitsMarker(marker, token) {
			number = next.find(rest)
		}
	}
	if next := n.child(FailureRest); number == 0 && next != nil && tellsOfFailure(template) {
		number = next.number
	}
	if number == 0 {
		number = n.child(Rest).find("")
	}
	return number
}

// Exceptions returns, in order, the Set's patterns that take some of the templates for which this one stands.
// Its templates are just those that it matches and none of them does.
func (s *Set) Exceptions(pattern string) []string {
	var exceptions []string
	found := func(number int) { exceptions = append(exceptions, s.Patterns[number-1]) }
	tokens := tokensOf(pattern)
	for n := &s.root; n != nil && len(tokens) > 0; n, tokens = n.child(tokens[0]), tokens[1:] {
		if tokens[0] != AnyWord && tokens[0] != FailureWord && !isRest(tokens[0]) {
			continue
		}
		for _, next := range n.children {
			switch {
			case next.token == tokens[0] || next.token == Rest:
			case isRest(tokens[0]):
				next.each(found)
			case fitsMarker(tokens[0], next.token):
				next.overlapping(tokens[1:], found)
			}
		}
	}
	slices.Sort(exceptions)
	return exceptions
}

// overlapping visits the patterns that go on from n, and may share a template with these tokens.
func (n *node) overlapping(tokens []string, visit func(number int)) {
	switch {
	case n == nil:
	case len(tokens) == 0:
		if n.number > 0 {
			visit(n.number)
		}
	case isRest(tokens[0]):
		for _, next := range n.children {
			next.each(visit)
		}
	case tokens[0] == AnyWord || tokens[0] == FailureWord:
		for _, next := range n.children {
			if next.token == AnyWord || fitsMarker(tokens[0], next.token) {
				next.overlapping(tokens[1:], visit)
			}
		}
		n.child(FailureRest).each(visit)
		n.child(Rest).each(visit)
	default:
		n.child(tokens[0]).overlapping(tokens[1:], visit)
		for _, marker := range [...]string{FailureWord, AnyWord} {
			if next := n.child(marker); next != nil && fitsMarker(marker, tokens[0]) {
				next.overlapping(tokens[1:], visit)
			}
		}
		n.child(FailureRest).each(visit)
		n.child(Rest).each(visit)
	}
}

func (n *node) each(visit func(number int)) {
	if n == nil {
		return
	}
	if n.number > 0 {
		visit(n.number)
	}
	for _, next := range n.children {
		next.each(visit)
	}
}
