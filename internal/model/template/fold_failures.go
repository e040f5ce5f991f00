package template

import (
	"slices"
	"strings"
)

// separateFailures adds patterns to a Set, until AnyWord and Rest hide no failure in any of the templates.
// It drops the patterns that then have too many exceptions.
//
//	pattern    loaded the class <_>
//	template   loaded the class ParseError
//	added      loaded the class <!>
func separateFailures(set *Set, counts []Count, stop Stop) *Set {
	var failures []string
	for _, c := range counts {
		if !stop(len(c.Template)/4) && tellsOfFailure(c.Template) {
			failures = append(failures, c.Template)
		}
	}
	for _, text := range failures {
		for at := set.Find(text); at >= 0 && !stop(len(text)); at = set.Find(text) {
			shown := showFailure(set.Patterns[at], text)
			if shown == "" {
				break
			}
			set.Add(shown)
		}
	}
	dropped := map[string]bool{}
	for _, pattern := range set.Patterns {
		if len(set.Exceptions(pattern)) > MaxExceptions {
			dropped[pattern] = true
		}
	}
	// The templates of a dropped pattern may fall to one that hides their failure. That one goes too.
	for len(dropped) > 0 {
		set = NewSet(slices.DeleteFunc(set.Patterns, func(pattern string) bool { return dropped[pattern] }))
		clear(dropped)
		for _, text := range failures {
			if at := set.Find(text); at >= 0 && !stop(len(text)) && showFailure(set.Patterns[at], text) != "" {
				dropped[set.Patterns[at]] = true
			}
		}
	}
	return set
}

// showFailure returns a pattern with a marker of failure in place of each marker that hides one in
// a template, or "" if none does. The pattern stands for the template.
func showFailure(pattern, template string) string {
	tokens, hides := tokensOf(pattern), false
	for at, want := range tokens {
		got, rest := cutToken(template)
		switch {
		case want == AnyWord && tellsOfFailure(got):
			tokens[at], hides = FailureWord, true
		case want == Rest && tellsOfFailure(template):
			tokens[at], hides = FailureRest, true
		}
		template = rest
	}
	if !hides {
		return ""
	}
	return strings.Join(tokens, "")
}
