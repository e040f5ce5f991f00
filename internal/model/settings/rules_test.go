package settings

import (
	"strings"
	"testing"
)

func applyRules(text string) (Set, error) {
	file, err := ParseFile(text)
	if err != nil {
		return Set{}, err
	}
	return file.Apply(Set{}, 1)
}

func TestABadRuleIsNamedByItsLine(t *testing.T) {
	for rule, complaint := range map[string]string{
		"{match: a, sample: 0}":               "write drop: true",
		"{match: a, sample: 10}":              "up to 1",
		"{match: a, sample: -0.1}":            "above 0",
		"{match: a, sample: 1%}":              "must be a number",
		"{match: a, sample: .nan}":            "must be a number",
		"{match: a, sample: }":                "has no value",
		"{sample: 0.1}":                       "needs a match",
		"{match: a, sample: 0.1, drop: true}": "exactly one",
		"{match: a, drop: true, by: b}":       "only a sample",
		"{match: a, sample: 0.1, by: ''}":     "not the name",
		"{match: a, sample: 0.1, by: [a, b]}": "",
		"{remove: []}":                        "needs the name",
		"{remove: cookie}":                    "must be a list",
		"{remove: [message]}":                 "not a field",
		"{remove: ['http.*']}":                "in full",
		"{remove: [line_part]}":               "must stay",
		"{remove: [a], with: b}":              "only a mask",
		"{match: a, dataset: none}":           "unknown dataset",
	} {
		_, err := applyRules("rules:\n  - {mask: a}\n  - " + rule)
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s: got %v", rule, err)
		}
	}
}

func TestPrintedSamplesAndRemovalsChangeNothing(t *testing.T) {
	first, err := applyRules("rules: [{match: a, sample: 0.0000001, by: trace_id}, {match: b, sample: 1}, {remove: [a, 'no']}]")
	again, failure := applyRules(Print(first))
	if err != nil || failure != nil || len(first.Rules()) != 3 || !first.HasSameRules(again) {
		t.Errorf("%v, %v:\n%s", err, failure, Print(first))
	}
}
