package logql

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Schema says how stored fields appear as labels.
type Schema struct {
	// Stream has the labels that make a line's stream.
	Stream []string
	// Respelled returns, sorted, the stored fields that give a label and have another name, as k8s.pod.name does.
	Respelled func(label string) ([]string, error)
}

// builder makes one plan. It keeps the first error.
type builder struct {
	Schema
	plan   *query.Plan
	budget query.Budget
	// hiddenBudget is for the copies of expressions that test hidden labels, as on the nodes.
	hiddenBudget query.Budget
	err          error
	// changedText and changedLabels say whether a stage so far may have changed those, so that the index cannot serve a filter on them.
	changedText   bool
	changedLabels []query.LineStage
}

// Plan returns the plan for the lines. If its only stage is AsPushed, they come with their stored fields, and not yet as labels.
func (l *Logs) Plan(schema Schema) (*query.Plan, error) {
	b := l.build(schema)
	if len(b.plan.Stages) > 0 {
		b.startWith(&query.AsLabels{Stored: b.fieldsOf(l.named), Stream: b.Stream})
	}
	b.startWith(&query.AsPushed{ReadsAll: b.readsText()})
	return b.plan, b.err
}

// HasLabels reports whether the nodes give the lines of a plan from Logs.Plan with labels as their fields.
func HasLabels(plan *query.Plan) bool { return len(plan.Stages) > 1 }

func (b *builder) readsText() bool {
	return slices.Contains(b.plan.Needs(query.Fields{}).Names, query.MessageField)
}

// ofPushedText turns a filter on the message into one on a stored line's text.
func ofPushedText(n *query.Node) *query.Node {
	if n.IsLeaf() {
		return query.NewInText(n.OfField(""))
	}
	turned := &query.Node{Op: n.Op}
	for _, child := range n.Children {
		turned.Children = append(turned.Children, ofPushedText(child))
	}
	return turned
}

func (l *Logs) build(schema Schema) *builder {
	b := &builder{Schema: schema, budget: l.spent, plan: &query.Plan{Filter: query.Everything()}}
	for _, s := range l.stages {
		switch {
		case s.text != nil && b.changedText:
			b.addFilter(s.text, false)
		case s.text != nil:
			b.addFilter(ofPushedText(s.text), true)
		case s.labels != nil:
			b.addLabelFilter(s.labels)
		default:
			b.addChange(s.change, l.named)
		}
	}
	return b
}

func (b *builder) add(stages ...query.LineStage) { b.plan.Stages = append(b.plan.Stages, stages...) }

func (b *builder) startWith(s query.LineStage) { b.plan.Stages = slices.Insert(b.plan.Stages, 0, s) }

func (b *builder) addFilter(n *query.Node, ofStoredLine bool) {
	if ofStoredLine {
		b.plan.Filter = query.AllOf(b.plan.Filter, n)
	} else {
		b.add(&query.Where{Filter: n})
	}
}

func (b *builder) addChange(change query.LineStage, named []string) {
	switch s := change.(type) {
	case *query.DropLabels: // Grafana adds this one to each volume chart.
		if len(b.plan.Stages) == 0 && !s.Others && !slices.ContainsFunc(s.Listed, func(l query.ListedLabel) bool { return !isError(l.Label) }) {
			return
		}
	case *query.JSONLabels:
		keys := slices.DeleteFunc(slices.Clone(query.MessageKeys), func(key string) bool { return !slices.Contains(named, key) })
		change = &query.JSONLabels{Picks: s.Picks, MessageKeys: keys, Clashes: clashesAmong(named)}
	case *query.Decolorize:
		b.changedText = true
	case *query.Format:
		b.changedText = b.changedText || s.Rewrites[0].Label == ""
	}
	b.changedLabels = append(b.changedLabels, change)
	b.add(change)
}

func isError(label string) bool { return label == query.ErrorLabel || label == query.ErrorDetailsLabel }

// mayChange reports whether a stage can give a line a label, change it, or drop it.
func mayChange(change query.LineStage, label string) bool {
	switch s := change.(type) {
	case *query.Format:
		return isError(label) || slices.ContainsFunc(s.Rewrites, func(w query.Rewrite) bool { return w.Label == label || w.From == label })
	case *query.DropLabels:
		return s.Others || slices.ContainsFunc(s.Listed, func(l query.ListedLabel) bool { return l.Label == label })
	case *query.TestLabels, *query.Sample, *query.Decolorize:
		return isError(label)
	}
	return true
}

// onlyAdds reports whether a stage leaves a label as it is in each line that has it.
func onlyAdds(change query.LineStage, label string) bool {
	switch change.(type) {
	case *query.JSONLabels, *query.LogfmtLabels, *query.RegexpLabels, *query.PatternLabels:
		return !isError(label) && !strings.HasSuffix(label, extractedSuffix)
	}
	return !mayChange(change, label)
}

const extractedSuffix = "_extracted"

func (b *builder) addLabelFilter(f *labelFilter) {
	isText := func(f *labelFilter) bool { return f.matcher != nil }
	isStored := func(f *labelFilter) bool {
		return isText(f) && !slices.ContainsFunc(b.changedLabels, func(s query.LineStage) bool { return mayChange(s, f.matcher.label) })
	}
	switch {
	case f.every(isStored):
		b.addFilter(f.node(b.ofStored), true)
	case f.every(isText):
		b.narrow(f.matcher)
		b.addFilter(f.node(b.ofLabel), false)
	default:
		s := new(query.TestLabels)
		b.addTests(s, f, query.Pass, query.Fail)
		b.add(s, &query.Where{Filter: query.NewPresent(query.PassedField)})
		b.changedLabels = append(b.changedLabels, s)
	}
}

// narrow lets the index serve a matcher after a parser. A line that is stored with another value need not be parsed, unless its text may give the wanted one.
func (b *builder) narrow(m *matcher) {
	if m == nil || slices.ContainsFunc(b.changedLabels, func(s query.LineStage) bool { return !onlyAdds(s, m.label) }) {
		return
	}
	var parsed []*query.Node
	if m.label != query.ServiceLabel {
		parsed = b.textsThatMayGive(m)
		if parsed == nil {
			return
		}
	}
	b.addFilter(query.AnyOf(slices.Insert(parsed, 0, b.ofStored(m), b.ofStored(&matcher{m.label, "=", ""}))...), true)
}

// textsThatMayGive returns filters, one of which matches each line from which a parser can take a value that fits m. It returns nil if any line may be one.
func (b *builder) textsThatMayGive(m *matcher) (filters []*query.Node) {
	const mostValues = 8
	values := []string{m.value}
	if m.op == "=~" && isChoice(m.value) {
		values = choicesIn(m.value)
	} else if m.op != "=" {
		return nil
	}
	if b.changedText || len(values) > mostValues {
		return nil
	}
	for _, value := range values {
		leaf, err := query.NewLiteral("", query.Literal{Text: value})
		if err != nil || value == "" || strings.ContainsAny(value, pushed.Escaped) {
			return nil
		}
		filters = append(filters, query.NewInText(leaf.Verbatim()))
	}
	escape, _ := query.NewLiteral(query.MessageField, query.Literal{Text: `\`}) // It is short.
	return append(filters, escape.Verbatim(), escape.Verbatim().OfField(pushed.TextField))
}

func (f *labelFilter) every(test func(*labelFilter) bool) bool {
	if f.join == "" {
		return test(f)
	}
	return f.left.every(test) && f.right.every(test)
}

func (f *labelFilter) node(leaf func(*matcher) *query.Node) *query.Node {
	switch f.join {
	case "and":
		return query.AllOf(f.left.node(leaf), f.right.node(leaf))
	case "or":
		return query.AnyOf(f.left.node(leaf), f.right.node(leaf))
	}
	return leaf(f.matcher)
}

// addTests returns where the filter's tests start.
func (b *builder) addTests(s *query.TestLabels, f *labelFilter, ifTrue, ifFalse int) int {
	var test query.LabelTest
	switch {
	case f.join == "and":
		return b.addTests(s, f.left, b.addTests(s, f.right, ifTrue, ifFalse), ifFalse)
	case f.join == "or":
		return b.addTests(s, f.left, ifTrue, b.addTests(s, f.right, ifTrue, ifFalse))
	case f.matcher != nil:
		test.Filter = b.ofLabel(f.matcher)
	default:
		test = *f.comparison
	}
	test.IfTrue, test.IfFalse = ifTrue, ifFalse
	s.Tests = append(s.Tests, test)
	return query.FirstTest + len(s.Tests) - 1
}

// ofStored returns a matcher's filter on a stored line, and ofLabel that on one whose fields have become labels.
func (b *builder) ofStored(m *matcher) *query.Node { return b.filter(m, b.sourceOf(m.label)) }
func (b *builder) ofLabel(m *matcher) *query.Node {
	return b.filter(m, query.LabelSource{Fields: []string{query.FieldOfLabel(m.label)}})
}

func (b *builder) filter(m *matcher, source query.LabelSource) *query.Node {
	if m.op == "=~" && (m.value == ".*" || m.value == ".+" && source.Default != "") {
		return query.Everything()
	}
	onText := b.leaf(m, query.MessageField, false, new(query.Budget))
	if b.err != nil {
		return query.Everything()
	}
	fitsEmpty := onText.Match(new(line.Record))
	var matches *query.Node // for a line that has none of the earlier fields, or nil if none does
	if onText.Match(&line.Record{Message: source.Default}) {
		matches = query.Everything()
	}
	for _, field := range slices.Backward(source.Fields) {
		budget := &b.budget
		if pushed.IsHidden(field) {
			budget = &b.hiddenBudget
		}
		own, empty := b.leaf(m, field, source.Lower, budget), query.NewExact(field, "").Verbatim()
		if fitsEmpty {
			own = query.AllOf(own, query.Negate(empty))
		}
		if matches != nil {
			own = query.AnyOf(own, query.AllOf(matches, query.AnyOf(query.Negate(query.NewPresent(field)), empty)))
		}
		matches = own
	}
	matches = cmp.Or(matches, nothing())
	if m.op[0] == '!' {
		return query.Negate(matches)
	}
	return matches
}

const choices = `(?:[\w|/:@ -]|\\[./-])*`

// isChoice reports whether an expression only lists values, as a dashboard's variable does. Those cost nothing of the budget.
var isChoice = regexp.MustCompile(`^(?:` + choices + `|\(` + choices + `\))$`).MatchString

func choicesIn(expr string) []string {
	return strings.Split(strings.ReplaceAll(strings.Trim(expr, "()"), `\`, ""), "|")
}

func nothing() *query.Node { return query.Negate(query.Everything()) }

// leaf returns the filter for a field that equals the matcher's value, or fits its expression. With lower, the field is taken in lower case.
func (b *builder) leaf(m *matcher, field string, lower bool, budget *query.Budget) *query.Node {
	isExpression := strings.HasSuffix(m.op, "~")
	expr := m.value
	switch {
	case lower:
		expr = onceLowered(expr, isExpression)
	case !isExpression:
		return query.NewExact(field, m.value).Verbatim()
	case isChoice(expr):
		var leaves []*query.Node
		for _, value := range choicesIn(expr) {
			leaves = append(leaves, query.NewExact(field, value).Verbatim())
		}
		return query.AnyOf(leaves...)
	}
	leaf, err := query.NewRegexp(field, anchored(expr), budget)
	if err != nil {
		b.err = cmp.Or(b.err, err)
		return nothing()
	}
	return leaf.Verbatim()
}

func (b *builder) sourceOf(label string) query.LabelSource {
	source := query.SourceOf(label)
	if isDerived := len(source.Fields) > 1 || source.Lower; !isDerived && !query.IsStoredLabel(source.Fields[0]) {
		return query.LabelSource{Label: label}
	} else if !isDerived && strings.Contains(label, "_") && b.err == nil {
		var others []string
		others, b.err = b.Respelled(label)
		source.Fields = append(source.Fields, others...)
	}
	if label != query.DetectedLevelLabel {
		source.Fields = slices.Concat([]string{pushed.FieldFor(label)}, source.Fields)
	}
	return source
}

// fieldsOf returns the stored fields that some labels may depend on.
func (b *builder) fieldsOf(labels []string) (fields []string) {
	for _, label := range withUnextracted(labels) {
		fields = append(fields, b.sourceOf(label).Fields...)
	}
	for _, label := range clashesAmong(labels) {
		fields = append(fields, label+query.ClashSuffix)
	}
	return sortedSet(fields)
}

// clashesAmong returns the labels whose NAME_extracted a query names.
func clashesAmong(named []string) (labels []string) {
	for _, label := range sortedSet(named) {
		if name, ok := strings.CutSuffix(label, extractedSuffix); ok {
			labels = append(labels, name)
		}
	}
	return labels
}

// withUnextracted adds NAME for each NAME_extracted.
func withUnextracted(labels []string) (all []string) {
	for _, label := range labels {
		all = append(all, label, strings.TrimSuffix(label, extractedSuffix))
	}
	return slices.DeleteFunc(sortedSet(all), func(label string) bool { return label == "" })
}

func sortedSet(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
