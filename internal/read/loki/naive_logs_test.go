package loki_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The naive evaluator has no parser and no plan. Each random query is drawn together with the function that says what it means.

type dice struct {
	*rand.Rand
	// forEditor leaves out two forms that Grafana's grammar lacks: filters joined by a space, and an offset after unwrap.
	forEditor bool
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// entry draws a line. Many lie on the edge of a window, or just beside one.
func (d dice) entry() entry {
	e := entry{time: origin + d.Int64N(120)*second + pick(d, 0, 0, 1, -1, d.Int64N(second))}
	e.labels = labels{
		"app": pick(d, "web", "Web", "web-2", "db", `["web"]`, "caf\u00e9", "cafe\u0301", "a\nb"), "env": pick(d, "prod", "dev", ""),
		"level": pick(d, "info", "ERROR", "error", "warning", ""), "size": pick(d, "1", "2.5", "40", "40", "07", "", ""), pick(d, "pod_id", "pod.id"): pick(d, "p1", "p2", ""),
	}
	maps.DeleteFunc(e.labels, func(_, value string) bool { return value == "" })
	word := pick(d, "timeout", "Timeout", "timeouts", "time out", "time\x1b[1mout", "a.b", "aXb", "caf\u00e9", "cafe\u0301")
	number := pick(d, "3", "12", "12", "-4", "0.5", "150ms", "many")
	quoted, _ := json.Marshal(word)
	e.text = pick(d, "saw a "+word+" in "+number, "it took n="+number+" for the "+word, "the pair env=test is in a "+word, fmt.Sprintf(`{"n":%q,"o":{"w":%s}}`, number, quoted), "{"+word,
		fmt.Sprintf(`{"n":%q,"msg":"paid","o":{"w":%s}}`, number, quoted))
	return e
}

// labelled is a line on its way through a query, with the labels that it was pushed with, and those that a stage has set.
type labelled struct {
	entry
	given labels
	made  map[string]bool
}

// stored returns a line with the labels that are derived.
func stored(sent entry) labelled {
	e := labelled{sent, sent.labels, map[string]bool{}}
	e.labels = maps.Clone(e.labels)
	e.labels["service_name"] = e.labels["app"]
	e.set("pod_id", e.labels["pod_id"]+e.labels["pod.id"])
	e.set("pod.id", "")
	e.labels["detected_level"] = cmp.Or(strings.TrimSuffix(strings.ToLower(e.labels["level"]), "ing"), "unknown")
	return e
}

func members(text string) (labels, bool) {
	var object struct {
		N, Msg string
		O      struct{ W string }
	}
	if json.Unmarshal([]byte(text), &object) != nil {
		return nil, false
	}
	return labels{"n": object.N, "o_w": object.O.W, "msg": object.Msg}, true
}

func (e *labelled) set(name, value string) {
	e.labels[name], e.made[name] = value, true
	if value == "" {
		delete(e.labels, name)
	}
}

// extract follows Loki: a value goes beside a label that was pushed, and of two parsed values the first counts.
func (e *labelled) extract(name, value string) {
	if e.given[name] != "" {
		name += "_extracted"
	}
	if value != "" && (!e.made[name] || e.labels[name] == "") {
		e.set(name, value)
	}
}

func (e *labelled) fail(kind string) { e.labels["__error__"] = cmp.Or(e.labels["__error__"], kind) }

// step is a part of a query, and what that does to a line. It reports whether the line is kept.
type step struct {
	text string
	run  func(*labelled) bool
}

func (d dice) label() string {
	return pick(d, "app", "env", "level", "detected_level", "service_name", "size", "pod_id", "n", "o_w", "nowhere")
}

func (d dice) matcher(name string) step {
	op := pick(d, "=", "!=", "!=", "=~", "=~", "!~")
	value := pick(d, "", "web", "prod", "error", "ERROR", "warn", "warning", "unknown", "7", "12", "p1", "caf\u00e9", `["web"]`)
	expr := regexp.QuoteMeta(value)
	if op[len(op)-1] == '~' {
		value = pick(d, "", ".*", ".+", ".+", "web", "web.*", "we|prod|error|p1", "(?i)web|error", "[a-z]+", "[A-Z]+", "[^e].*", "dev|", `\d+`, `.*".*`)
		expr = value
	}
	re := regexp.MustCompile("^(?s:" + expr + ")$")
	return step{name + op + strconv.Quote(value), func(e *labelled) bool { return re.MatchString(e.labels[name]) != (op[0] == '!') }}
}

func compare(op string, a, b float64) bool {
	return map[string]bool{"==": a == b, "!=": a != b, "<": a < b, "<=": a <= b, ">": a > b, ">=": a >= b}[op]
}

func (d dice) relation() string { return pick(d, "==", "!=", "<", "<=", ">", ">=") }

func (d dice) labelFilter() step {
	switch d.IntN(8) {
	case 0:
		a, b := d.labelFilter(), d.labelFilter()
		join := pick(d, " and ", ", ")
		if !d.forEditor {
			join = pick(d, join, " ")
		}
		return step{a.text + join + b.text, func(e *labelled) bool { return a.run(e) && b.run(e) }}
	case 1:
		a, b := d.labelFilter(), d.labelFilter()
		either := "(" + a.text + ") or (" + b.text + ")"
		if first := d.matcher(d.label()); d.IntN(4) == 0 {
			return step{"(" + first.text + " and " + either + ")", func(e *labelled) bool { return first.run(e) && a.run(e) || b.run(e) }}
		}
		return step{"(" + either + ")", func(e *labelled) bool { return a.run(e) || b.run(e) }}
	case 2:
		return d.matcher("__error__")
	case 3, 4:
		return d.matcher(d.label())
	}
	name, op, bound := pick(d, "n", "size"), d.relation(), pick(d, "7", "12", "2.5", "150ms")
	read := func(text string) (float64, error) {
		if took, err := time.ParseDuration(text); bound == "150ms" {
			return float64(took), err
		}
		return strconv.ParseFloat(text, 64)
	}
	return step{name + " " + op + " " + bound, func(e *labelled) bool {
		a, err := read(e.labels[name])
		b, _ := read(bound)
		if err != nil && e.labels[name] != "" {
			e.fail("LabelFilterErr")
			return true
		}
		return err == nil && compare(op, a, b)
	}}
}

func (d dice) lineFilter() step {
	op := pick(d, "|=", "!=", "|~", "!~")
	var texts, exprs []string
	for range pick(d, 1, 1, 2) {
		text := pick(d, "timeout", "Timeout", "imeou", "e o", "a.b", "", "caf\u00e9", "12", " in ", "n=", "web")
		expr := regexp.QuoteMeta(text)
		if op[1] == '~' {
			text = pick(d, text, "(?i)timeout", `^saw`, `\d$`, "took|pair")
			expr = text
		}
		texts, exprs = append(texts, pick(d, strconv.Quote(text), "`"+text+"`")), append(exprs, "(?:"+expr+")")
	}
	re := regexp.MustCompile(strings.Join(exprs, "|"))
	return step{op + " " + strings.Join(texts, " or "), func(e *labelled) bool { return re.MatchString(e.text) != (op[0] == '!') }}
}

var pair, afterIn = regexp.MustCompile(`(?:^| )(\w+)=(\S+)`), regexp.MustCompile(` in (?P<n>\S+)`)

var changes = map[string]func(*labelled){
	"json": func(e *labelled) {
		found, ok := members(e.text)
		for name, value := range found {
			e.extract(name, value)
		}
		if !ok {
			e.fail("JSONParserErr")
		}
	},
	"logfmt": func(e *labelled) {
		if found := pair.FindStringSubmatch(e.text); found != nil {
			e.extract(found[1], found[2])
		}
	},
	"regexp `" + afterIn.String() + "`": func(e *labelled) {
		if found := afterIn.FindStringSubmatch(e.text); found != nil {
			e.extract("n", found[1])
		}
	},
	`pattern "saw <_> <o_w> in <n>"`: func(e *labelled) {
		if rest, ok := strings.CutPrefix(e.text, "saw a "); ok {
			word, number, _ := strings.Cut(rest, " in ")
			e.extract("o_w", word)
			e.extract("n", number)
		}
	},
	"line_format `x {{.env | upper}} {{__line__}} {{.n}}`": func(e *labelled) {
		e.text = "x " + strings.ToUpper(e.labels["env"]) + " " + e.text + " " + e.labels["n"]
	},
	`label_format env="{{.level}}", level="{{.env}}"`: func(e *labelled) {
		env, level := e.labels["env"], e.labels["level"]
		e.set("env", level)
		e.set("level", env)
	},
	"label_format n=size": func(e *labelled) {
		if size := e.labels["size"]; size != "" {
			e.set("n", size)
		}
		e.set("size", "")
	},
	"decolorize":                        func(e *labelled) { e.text = strings.ReplaceAll(e.text, "\x1b[1m", "") },
	"drop __error__, __error_details__": func(e *labelled) { e.set("__error__", "") },
	`drop env, app="web"`: func(e *labelled) {
		maps.DeleteFunc(e.labels, func(name, value string) bool { return name == "env" || name == "app" && value == "web" })
	},
	"keep app, n, size": func(e *labelled) { e.labels = only(e.labels, false, "app", "n", "size", "__error__") },
}

func only(all labels, without bool, names ...string) labels {
	kept := maps.Clone(all)
	maps.DeleteFunc(kept, func(name, _ string) bool { return slices.Contains(names, name) == without })
	return kept
}

func change(text string) step {
	return step{"| " + text, func(e *labelled) bool { changes[text](e); return true }}
}

var endsInList = regexp.MustCompile(`, \w+$`)

func (s step) then(next step) step {
	if next.text[0] == '!' && endsInList.MatchString(s.text) { // It would read as a matcher in that list.
		next.text = `|= "" ` + next.text
	}
	return step{s.text + " " + next.text, func(e *labelled) bool { return s.run(e) && next.run(e) }}
}

func (d dice) logs() step {
	q := d.matcher(d.label())
	q.text = "{" + q.text + "}"
	for range d.IntN(4) {
		filter := d.labelFilter()
		filter.text = "| " + filter.text
		changing := change(pick(d, slices.Sorted(maps.Keys(changes))...))
		q = q.then(pick(d, filter, d.lineFilter(), changing, changing).owningLabels())
	}
	return q
}

var labelInStage = regexp.MustCompile(`<(n|o_w)>`)

// owningLabels has a parser first drop the labels that it names, but for those that an earlier stage has set.
func (s step) owningLabels() step {
	named := labelInStage.FindAllStringSubmatch(s.text, -1)
	return step{s.text, func(e *labelled) bool {
		for _, found := range named {
			if !e.made[found[1]] {
				delete(e.labels, found[1])
			}
		}
		return s.run(e)
	}}
}

func (s step) apply(pushed []entry) (kept []entry) {
	for _, sent := range pushed {
		e := stored(sent)
		found, _ := members(e.text)
		delete(found, "msg")
		maps.Copy(e.labels, found)
		if s.run(&e) {
			kept = append(kept, e.entry)
		}
	}
	return kept
}
