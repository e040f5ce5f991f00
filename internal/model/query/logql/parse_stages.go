package logql

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/format"
)

// pipeline adds stages to l. r is nil unless the lines are those of a range.
func (p *parser) pipeline(l *Logs, r *Range) {
	for p.at("|", "|=", "|~", "|>", "!=", "!~", "!>") {
		unwrapped := r != nil && r.unwrapped != ""
		var s stage
		switch {
		case !p.accept("|"):
			s.text = p.lineFilter()
		case p.accept("unwrap"):
			s.change = p.unwrap(r)
		default:
			s.change = p.change()
			if s.change == nil {
				s.labels = p.labelFilter()
			}
		}
		if unwrapped && s.labels == nil {
			p.fail("only filters on labels can follow unwrap")
		}
		l.stages = append(l.stages, s)
	}
	l.named, l.spent = slices.Clone(p.named), p.budget
}

// change returns nil if the token names no stage.
func (p *parser) change() query.LineStage {
	switch {
	case p.accept("json"):
		return &query.JSONLabels{Picks: p.picks(p.jsonPath)}
	case p.accept("logfmt"):
		s := new(query.LogfmtLabels)
		for p.at("--strict", "--keep-empty") { // An empty label is an absent one, so keeping it changes nothing.
			s.Strict = p.take() == "--strict" || s.Strict
		}
		s.Picks = p.picks(func(key string) []string { return []string{key} })
		return s
	case p.accept("regexp"):
		leaf := p.expression(p.quoted())
		p.noteCaptures(regexp.MustCompile(leaf.Value).SubexpNames())
		return &query.RegexpLabels{Leaf: leaf}
	case p.accept("pattern"):
		s := p.pattern(p.quoted())
		var names []string
		for _, capture := range s.Captures {
			names = append(names, capture.Label)
		}
		p.noteCaptures(names)
		return s
	case p.accept("decolorize"):
		return new(query.Decolorize)
	case p.accept("line_format"):
		return &query.Format{Rewrites: []query.Rewrite{{Template: p.template()}}}
	case p.accept("label_format"):
		return p.labelFormat()
	case p.accept("drop"):
		return &query.DropLabels{Listed: p.listedLabels()}
	case p.accept("keep"):
		return &query.DropLabels{Listed: p.listedLabels(), Others: true}
	case p.at("unpack"):
		p.fail("unpack is not supported")
	}
	return nil
}

func (p *parser) noteCaptures(names []string) {
	names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return name == "" })
	if len(names) == 0 || len(slices.Compact(names)) < len(names) {
		p.fail("a parser needs at least one named capture, and no name twice")
	}
	p.named = append(p.named, names...)
}

func (p *parser) unwrap(r *Range) query.LineStage {
	if r == nil {
		p.fail("unwrap belongs inside a function such as sum_over_time")
	}
	s := new(query.Sample)
	if p.peek() == "(" {
		s.Unit = query.Seconds
		if p.at("bytes") {
			s.Unit = query.Bytes
		}
		p.expect("duration", "duration_seconds", "bytes")
		p.take()
		s.Label = closed(p, p.label())
	} else {
		s.Label = p.label()
	}
	r.unwrapped = s.Label
	return s
}

func (p *parser) picks(pathOf func(string) []string) (picks []query.Pick) {
	if !isName(p.token) {
		return nil
	}
	p.list(func() {
		label := p.label()
		pick := query.Pick{Label: label, Path: []string{label}}
		if p.accept("=") {
			pick.Path = pathOf(p.quoted())
		}
		picks = append(picks, pick)
	})
	return picks
}

var pathStep = regexp.MustCompile(`^(?:\.?([a-zA-Z_]\w*)|\[(\d+)\]|\[("(?:[^"\\]|\\.)*")\])`)

// jsonPath reads a path such as servers[0].headers["User-Agent"].
func (p *parser) jsonPath(text string) (path []string) {
	const maxSteps = 32
	prefix := ""
	for rest := text; rest != "" || path == nil; {
		step := pathStep.FindStringSubmatch(rest)
		if step == nil || len(path) == maxSteps {
			p.fail(`%.60q is not a path such as a.b[0]["c d"]`, text)
		}
		quoted, _ := strconv.Unquote(step[3])
		key := cmp.Or(step[1], step[2], quoted)
		p.named = append(p.named, query.LabelName(prefix+key)) // Ingest may have stored it as a field.
		path, rest, prefix = append(path, key), rest[len(step[0]):], prefix+key+"_"
	}
	return path
}

var capture = regexp.MustCompile(`<([a-zA-Z_]\w*)>`)

func (p *parser) pattern(text string) *query.PatternLabels {
	between := append(capture.Split(text, -1), "")
	s := &query.PatternLabels{Prefix: between[0]}
	for i, found := range capture.FindAllStringSubmatch(text, -1) {
		if i > 0 && between[i] == "" {
			p.fail("a pattern needs text between its captures")
		}
		if found[1] == "_" {
			found[1] = ""
		}
		s.Captures = append(s.Captures, query.Capture{Label: found[1], Until: between[i+1]})
	}
	return s
}

func (p *parser) template() string {
	text := p.quoted()
	t, err := format.Parse(text)
	p.check(err)
	p.named = append(p.named, t.Labels...)
	return text
}

func (p *parser) labelFormat() query.LineStage {
	s := new(query.Format)
	p.list(func() {
		w := query.Rewrite{Label: p.label()}
		if slices.ContainsFunc(s.Rewrites, func(earlier query.Rewrite) bool { return earlier.Label == w.Label }) {
			p.fail("label_format sets %s twice", w.Label)
		}
		p.expect("=")
		if isName(p.token) {
			w.From = p.label()
		} else {
			w.Template = p.template()
		}
		s.Rewrites = append(s.Rewrites, w)
	})
	return s
}

func (p *parser) listedLabels() (listed []query.ListedLabel) {
	p.list(func() {
		l := query.ListedLabel{Label: p.label()}
		if p.at("=", "!=", "=~", "!~") {
			b := builder{budget: p.budget}
			l.If = b.ofLabel(p.matcher(l.Label))
			p.budget = b.budget
			p.check(b.err)
		}
		listed = append(listed, l)
	})
	return listed
}
