package search

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

const (
	// maxAdvisedFields bounds the work for a query that names many fields.
	maxAdvisedFields = 8
	// maxExampleRunes bounds a stored value that a hint shows.
	maxExampleRunes = 40
)

// advisor gives the hints that depend on the stored lines: of a field that no line in
// the range has, and of values that a comparison cannot read. It probes only for what
// neither the answer nor the gateway's sightings settle.
type advisor struct {
	prober
	query *syntax.Query
	seen  *sightings
	empty bool // the answer has no line
	hints []api.Hint
}

// advise adds to a summary the hints that depend on the stored lines. Most need a complete answer, and probes that reach all that it read.
func (c *Call) advise(summary *api.Summary) {
	summary.Hints = append(summary.Hints, c.valueHints...)
	if !c.wantsAdvice || c.parsed == nil || c.given != nil || c.Remotes() > 0 || summary.Status != api.Complete {
		return
	}
	a := advisor{prober: prober{call: c}, query: c.parsed, seen: c.service.sightings.of(c.Datasets.Plain()), empty: c.matched == 0}
	defer a.close()
	fields := a.query.Fields()
	for _, field := range fields[:min(len(fields), maxAdvisedFields)] {
		if len(field.Name) <= maxNameLength {
			a.judge(field)
		}
	}
	for _, amount := range a.query.Amounts(maxAdvisedFields) {
		a.checkSpellings(amount)
	}
	operands := a.query.StoredOperands()
	for _, field := range operands[:min(len(operands), maxAdvisedFields)] {
		a.checkOperand(field)
		if slices.Contains(a.query.TimedFields(), field) {
			a.checkUnit(field)
		}
	}
	if a.empty {
		a.hints = append(a.hints, a.query.HintsIfEmpty()...)
		a.tryOtherReading(summary.Hints)
		if hint := a.query.LevelSlip(nearestName); hint.Query != "" {
			a.hints = append(a.hints, hint)
		}
		a.checkMadeFields()
	}
	for _, hint := range a.hints {
		isKnown := func(other api.Hint) bool { return hint.Query != "" && other.Query == hint.Query }
		if !slices.ContainsFunc(summary.Hints, isKnown) {
			summary.Hints = append(summary.Hints, hint)
		}
	}
}

// tryOtherReading offers the reading of a habit that looks like plain text, if that finds a line.
func (a *advisor) tryOtherReading(given []api.Hint) {
	hint := a.query.OtherReading()
	other, err := syntax.Parse(hint.Query)
	isGiven := slices.ContainsFunc(given, func(h api.Hint) bool { return h.Message == hint.Message })
	if hint.Query == "" || isGiven || err != nil {
		return
	}
	if found, _ := a.newestOf(other.ToRun()); found != nil {
		a.hints = append(a.hints, hint)
	}
}

// checkMadeFields tells of a name that a where stage tests, if lines reach that stage and none of them has it.
func (a *advisor) checkMadeFields() {
	fields := a.query.MadeFields()
	for _, field := range fields[:min(len(fields), maxAdvisedFields)] {
		probe := field.Before + " | where " + query.Quote(field.Name) + ":*"
		if _, absent := a.newest(probe); !absent {
			continue
		}
		if reached, _ := a.newest(field.Before); reached != nil && !a.wasSeenLately(probe) {
			a.hints = append(a.hints, api.Hint{Message: "No line that reaches where has the field " + query.Quote(field.Name) + "."})
			return
		}
	}
}

// wasSeenLately reports whether the call allows for rare fields, and a probe finds a line a while before its range.
// That is the longest kind of probe, so it comes last. If it runs out of time, it finds none.
func (a *advisor) wasSeenLately(probe string) bool {
	if a.call.rareWithin == 0 {
		return false
	}
	a.lookBack = a.call.rareWithin
	found, _ := a.newest(probe)
	a.lookBack = 0
	return found != nil
}

func (a *advisor) judge(field syntax.Field) {
	use := a.query.Use(field.Name)
	suspect := a.empty || use.Negated || !use.Required && !field.MayBeText
	if use.Comparison != nil {
		if suspect && a.lacks(subject{field: field.Name, kind: use.Comparison.Kind}, syntax.Readable(use.Comparison), field) {
			a.explainAbsence(field, use.Comparison)
		} else if !field.MayBeText || a.isListed(field.Name) {
			a.checkValues(use.Comparison)
		}
	} else if suspect && a.lacks(subject{field: field.Name}, query.Quote(field.Name)+":*", field) {
		a.explainName(field)
	}
}

// lacks reports whether it is certain that no line in the range matches the probe.
func (a *advisor) lacks(about subject, probe string, field syntax.Field) bool {
	if _, ok := a.seen.recall(about, a.call.From, a.call.To); ok {
		return false
	}
	// Pasted text is full of names that are no field. They are not worth a probe each.
	if field.MayBeText {
		isListed := a.isListed(field.Name)
		if isListed && about.kind == query.Untyped || !isListed && a.suggest(field, a.recentNames()).advice == "" {
			return false
		}
	}
	found, absent := a.newest(probe)
	if found != nil {
		a.seen.note(about, sighting{first: found.Time.UnixNano(), last: found.Time.UnixNano()})
	}
	return absent
}

func (a *advisor) isListed(name string) bool {
	_, found := slices.BinarySearch(a.recentNames(), name)
	return found
}

func (a *advisor) recentNames() []string {
	names, renew := a.seen.recallNames()
	if renew {
		return a.freshNames()
	}
	return names
}

func (a *advisor) freshNames() []string {
	names := a.names()
	if len(names) > 0 {
		a.seen.noteNames(names)
	}
	return names
}

// explainAbsence tells why a comparison could read no line's value.
func (a *advisor) explainAbsence(field syntax.Field, comparison *query.Node) {
	found, absent := a.newest(query.Quote(field.Name) + ":*")
	if absent {
		a.explainName(field)
	} else if found != nil {
		a.explainValue(comparison, exampleIn(found, field.Name))
	}
}

// explainName tells of a field that no line in the range has, unless the call allows for its being rare.
func (a *advisor) explainName(field syntax.Field) {
	given := len(a.hints)
	a.addNameHints(field)
	if len(a.hints) > given && a.wasSeenLately(query.Quote(field.Name)+":*") {
		a.hints = a.hints[:given]
	}
}

func (a *advisor) addNameHints(field syntax.Field) {
	names := a.freshNames()
	if len(names) == 0 {
		if _, isEmpty := a.newest("*"); isEmpty {
			return // the name is not to blame for an empty range
		}
	}
	fact := "No line in this range has the field " + query.Quote(field.Name) + "."
	if field.Name == query.DatasetField {
		fact += " To search some datasets only, choose them in the page, or give --dataset or the parameter dataset."
	}
	guess := a.suggest(field, names)
	if guess.advice != "" {
		a.hints = append(a.hints, api.Hint{Message: fact + " " + guess.advice, Query: guess.query})
	}
	if field.MayBeText {
		return
	}
	// The text is offered if a line has it. It may have been pasted with more around it.
	texts := []string{a.query.Verbatim()}
	if a.query.Use(field.Name).Required {
		texts = append(texts, a.query.AsText(field.Name))
	}
	for _, text := range slices.Compact(texts) {
		if found, _ := a.newest(text); found != nil {
			a.hints = append(a.hints, api.Hint{Message: fact + " Lines have it as text, which goes in quotes.", Query: text})
			return
		}
	}
	if guess.advice == "" {
		a.hints = append(a.hints, api.Hint{Message: fact})
	}
}

// checkValues looks for values with digits that a comparison cannot read, such as lists
// and amounts with units. Words and placeholders such as "-" are plainly no amounts.
func (a *advisor) checkValues(comparison *query.Node) {
	probe := query.Quote(comparison.Field) + `:/\d/ -` + syntax.Readable(comparison)
	isUnreadable := func(value string) bool { return !comparison.Reads(value) }
	if example := a.example(subject{comparison.Field, comparison.Kind, unreadableValues}, probe, isUnreadable); example != "" {
		a.explainValue(comparison, example)
	}
}

// checkOperand is checkValues for a field that math or bin reads.
func (a *advisor) checkOperand(field string) {
	name := query.Quote(field)
	probe := name + `:/\d/ -` + name + ":" + syntax.AnyAmount
	isUnreadable := func(value string) bool { return !query.IsAmount(value) }
	if example := a.example(subject{field, query.Untyped, unreadableValues}, probe, isUnreadable); example != "" {
		a.hints = append(a.hints, api.Hint{Message: fmt.Sprintf(
			"The field %s has values, such as %s, that are neither numbers nor durations. math and bin give nothing for those.", name, query.Quote(example))})
	}
}

// checkUnit tells of bare numbers that a comparison with a duration has taken for seconds.
func (a *advisor) checkUnit(field string) {
	name := query.Quote(field)
	if found, _ := a.newest(name + ":(>0 OR <0)"); found != nil {
		a.hints = append(a.hints, api.Hint{Message: fmt.Sprintf(
			"The field %s has bare numbers, such as %s. Beside a duration, they count as seconds.", name, exampleIn(found, field))})
	}
}

// example returns a value that a probe finds in the range, or "". It asks the shards only if nobody has lately.
func (a *advisor) example(about subject, probe string, accept func(value string) bool) string {
	from, to := a.call.From, a.call.To
	known, ok := a.seen.recall(about, from, to)
	if ok && (known.example == "" || len(a.call.service.cluster.Map().Deletions) == 0) { // An example's line may have been deleted since.
		return known.example
	}
	if !a.start() {
		return ""
	}
	// The range is noted first, so that others do not probe it too, even if this probe runs out of time.
	known = sighting{first: from, last: to - 1}
	a.seen.note(about, known)
	if found, _ := a.newest(probe); found != nil && accept(found.Fields[about.field]) {
		known = sighting{first: found.Time.UnixNano(), last: found.Time.UnixNano(), example: exampleIn(found, about.field)}
		a.seen.note(about, known)
	}
	return known.example
}

// exampleIn returns the start of a field's value, or "" if the field lies inside an array.
func exampleIn(l *api.Line, name string) string {
	example := fmt.Sprintf("%.*s", maxExampleRunes, l.Fields[name])
	if len(example) < len(l.Fields[name]) {
		return example + "…"
	}
	return example
}

var comparedWith = [...]string{query.Number: "a number", query.Duration: "a duration", query.Address: "that address"}

func (a *advisor) explainValue(comparison *query.Node, example string) {
	such := ""
	if example != "" {
		such = ", such as " + query.Quote(example) + ","
	}
	hint := api.Hint{Message: fmt.Sprintf("The field %s has values%s that cannot be compared with %s. A comparison never matches those.",
		query.Quote(comparison.Field), such, comparedWith[comparison.Kind])}
	if comparison.Kind == query.Number && query.KindOf(example) == query.Duration {
		unit := example[strings.LastIndexAny(example, "0123456789.")+1:]
		hint.Query = a.query.WithUnit(comparison.Field, unit)
	}
	a.hints = append(a.hints, hint)
}
