package rules

import (
	"reflect"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// FuzzRules runs any rules on any line. A last rule's text must be gone whatever came before, and a Run's memory of earlier lines must change nothing.
func FuzzRules(f *testing.F) {
	f.Add(`level:error -a:>3`, `password=\S+`, `[x]`, `password=hunter2 card=4111`, "db_password", "hunter2")
	f.Add(`* | json | where b:*`, `\b\d{4}\b`, `hunter`, `{"b":"41112 \u0068unter2"}`, "hunter2", `["hunter2"]`)
	f.Add(``, `(?i)é|"`, ``, "hunÉter2 \xff", "", `hunt"er2`)
	f.Fuzz(func(t *testing.T, match, mask, with, message, name, value string) {
		const secret = "hunter2"
		program, err := Compile([]Rule{{Match: match, Mask: mask, With: &with}, {Match: match + " dropped", Drop: true}, {Mask: secret}})
		if err != nil {
			return
		}
		newLine := func() *line.Record {
			return &line.Record{Message: message, Fields: []line.Field{{Name: name, Value: value}, {Name: name + "z", Value: message}}}
		}
		run, first, again := program.NewRun(noOrigins), newLine(), newLine()
		fate := program.NewRun(noOrigins).Apply(first)
		run.Apply(newLine())
		if run.Apply(again) != fate || !reflect.DeepEqual(first, again) {
			t.Fatalf("a line becomes %+v, and the next like it %+v", first, again)
		}
		texts := []string{first.Message}
		for _, field := range first.Fields {
			texts = append(texts, field.Name, field.Value)
		}
		if !fate.Dropped && strings.Contains(strings.Join(texts, " "), secret) {
			t.Fatalf("the masked text is left in %+v", first)
		}
	})
}

// FuzzRemoval removes any field from any line, between two masks.
func FuzzRemoval(f *testing.F) {
	f.Add("a.b", `x {"a":{"b":[1,{"c":"\""}],"b":}} a.b="q a.b=\"`, "a", `[{"b":"d"},{"b":`)
	f.Add("pin", `{"log":"pin=\"7\" {\"pin\":7"} "pin":`, "extra_fields", "pin=7\nx=[{}]\n")
	f.Add("b", `"b":"hunter2", "b"`, "line_piece", "2")
	f.Fuzz(func(t *testing.T, removed, message, name, value string) {
		program, err := Compile([]Rule{{Mask: "q=."}, {Remove: []string{removed}}, {Mask: "z=."}})
		if err != nil {
			return
		}
		r := record(message, name, value, removed, "hunter2")
		program.NewRun(noOrigins).Apply(&r)
		if _, has := r.Field(removed); has && !strings.Contains(removed, "masked") {
			t.Fatalf("the field is left in %+v", r)
		}
	})
}
