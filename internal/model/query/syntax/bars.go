package syntax

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/agnivade/levenshtein"
)

// A bar that starts none of our stages is either pasted text, as in "10:00:01 | INFO | lookup failed", or a stage
// that we lack or that is mistyped. Searching for such a stage would find nothing, in an answer marked complete.
// So a bar is refused where the words around it show a stage, and in a new query wherever they may. Otherwise it is text, and gets a hint.

// foreignStages has the stages of other languages, with what to write in their place.
var foreignStages = func() map[string]string {
	stages := map[string]string{}
	for words, advice := range map[string]string{
		"grep egrep search filter regex":                          "write terms side by side, or | where QUERY",
		"count wc count_over_time rate summarize chart aggregate": "write | stats count(), or | stats rate() by FIELD",
		"timechart bin bucket histogram timeslice":                "write | stats count() and give a step, or | stats count() by bin(FIELD, 100)",
		"uniq dedup distinct rare facets field_values count_by":   "write | stats count() by FIELD",
		"order sort_by reverse":                                   "write | sort by FIELD desc",
		"head tail take first last offset sample":                 "write | limit 10, or give newest or oldest",
		"table project keep drop delete select display cut":       "name the fields to keep, as in | fields host, level",
		"line_format label_format format decolorize":              "a message comes as it is stored; | fields host, level chooses the fields",
		"copy mv":                           "write | rename OLD as NEW, or copy a field with | extract /(?P<NEW>.*)/ from OLD",
		"eval extend calc convert fillnull": "write | math took_ms / 1000 as seconds",
		"parse rex regexp pattern grok dissect extract_regexp replace sed awk":     "write | extract /order (?P<order>\\S+)/",
		"unpack unpack_json spath jq parse_json":                                   "write | json",
		"unpack_logfmt kv keyvalue":                                                "write | logfmt",
		"unwrap eventstats streamstats":                                            "write a function of the field, as in | stats avg(FIELD)",
		"mvexpand mv_expand unroll makemv":                                         "a filter already tests each element of an array",
		"join lookup inputlookup enrich append appendcols union transaction xargs": "filter by another query's values, as in trace_id:in(level:error | fields trace_id)",
	} {
		for _, word := range strings.Fields(words) {
			stages[word] = advice
		}
	}
	return stages
}()

var (
	// barWord is a bar, the word after it, and what follows up to the next bar.
	barWord = regexp.MustCompile(`^\|\s*([A-Za-z][A-Za-z_]*)(?:$|([\s(][^|]*))`)
	// stageArguments are seldom in a sentence: a number alone, an option, a list, a group, an expression, or a name such as user_id.
	stageArguments = regexp.MustCompile(`(?i)^\s*(?:$|[-+]?\d+\s*$|[-+("'/` + "`" + `]|(?:by|on)\s+\S+\s*$|[\w.]+\s*[,=(\[]|[\w.]+\s+[-+*/]\s|\S+\s+as\s+\w+\s*$|` +
		`(?:[\w.]+\s+){1,4}(?:(?:as|by|on|output)\s+[\w.]+\s*(?:$|,|\()|(?:asc|desc)\s*$|[(\[])|(?:[\w.]+\s+){0,2}\w+(?:_\w+|\.csv)(?:\s+\w+)?\s*$)`)
	functionCall = regexp.MustCompile(`(?i)^\s+(?:by\s*\([^()]*\)\s*)?(?:count|sum|avg|min|max|distinct|dc|rate|p\d[\d.]*)\([\w.*]*\)`)
	// logQLRange is a selector inside a function, as in rate({level="error"}[5m]).
	logQLRange = regexp.MustCompile(`^[\w(),]*\(\{\s*` + habitName + `\s*(?:=~|!~|!=|=).*`)
)

// judgeBars judges each bar in the unquoted word that comes next.
func (p *parser) judgeBars() error {
	word := firstWord(p.rest())
	for i := range len(word) {
		if word[i] != '|' || strings.HasPrefix(word[i:], "||") || strings.HasSuffix(word[:i], "|") {
			continue
		}
		if err := p.judgeBar(p.at+i, i > 0); err != nil {
			return err
		}
		p.textBars++
	}
	if p.suspicious {
		p.suspectLogQL()
	}
	return nil
}

// judgeBar judges the bar at an offset, which may be glued to the word before it.
func (p *parser) judgeBar(at int, glued bool) error {
	if p.forRule {
		return nil
	}
	defer p.noteUnknownStage(at, glued)
	parts := barWord.FindStringSubmatch(p.src[at:min(len(p.src), at+maxLookAhead)])
	if parts == nil {
		return nil
	}
	typed, arguments := parts[1], parts[2]
	word, hasArguments := strings.ToLower(typed), strings.TrimSpace(arguments) != ""
	isKnown := foreignStages[word] != "" || isStageWord(word)
	// A level or a heading in capitals is no stage, unless arguments say so.
	looksLikeStage := isKnown && stageArguments.MatchString(arguments) && (hasArguments || !glued && word == typed)
	var isStage bool
	switch {
	case functionCall.MatchString(arguments):
		isStage = true
	case p.textBars > 0: // The query is pasted columns.
	case glued:
		isStage = looksLikeStage
	default:
		isLikelyStage := isKnown && word == typed && !prose.MatchString(arguments)
		if isLikelyStage && p.followsColumn(at) { // As in 88-4123 | lookup users. Stored queries have that as text.
			isLikelyStage = false
			p.noteAmbiguity(at, 1, "|", `"|"`, explainStage(typed)+"; to search for the text, put it in quotes")
		}
		isStage = looksLikeStage || isLikelyStage || p.followsSyntax(at) && (isKnown || word == typed) || word == typed && slices.Contains(shellCommands, word)
	}
	if isStage {
		return p.errorAt(at, "%s; to search for the text, put it in quotes", explainStage(typed))
	}
	if isKnown && p.suspicious && (!glued || hasArguments || strings.HasPrefix(p.src[at:], "| ")) {
		if !glued { // The bar was just taken for an OR.
			p.suspicions = slices.DeleteFunc(p.suspicions, func(d suspicion) bool { return d.Start == at })
		}
		text := p.src[p.at : at+len(parts[0])-len(arguments)]
		p.suspect(len(text), text, "A | and the words after it were searched for as text. If a stage was meant, "+explainStage(typed)+".")
	}
	return nil
}

// anyBarWord is barWord for any word that some language may have as a stage, such as geoip2 or mv-expand. It also has any bar that follows.
var anyBarWord = regexp.MustCompile(`^\|\s*([A-Za-z][\w-]*)((?:[\s(][^|]*)?)(\||$)`)

// noteUnknownStage refuses in a new query the first bar that would be text, if any word that may be a stage follows it.
// The bar stays text only where the words around it are plainly a log's columns or a sentence.
func (p *parser) noteUnknownStage(at int, glued bool) {
	parts := anyBarWord.FindStringSubmatch(p.src[at:min(len(p.src), at+maxLookAhead)])
	if parts == nil || p.textBars > 0 {
		return
	}
	typed, arguments, hasLaterBar := parts[1], parts[2], parts[3] != ""
	before := lastWord(p.src[:at])
	hasArguments := strings.TrimSpace(arguments) != ""
	hasStageArguments := hasArguments && stageArguments.MatchString(arguments)
	var mayBeStage bool
	switch {
	case glued && !unicode.IsSpace(rune(p.src[at+1])): // As in level:error|warn.
		mayBeStage = endsWithFilter(before) && hasStageArguments
	case endsWithFilter(before):
		mayBeStage = true
	case unicode.IsUpper(rune(typed[0])), clockColumn.MatchString(before), hasLaterBar && logColumn.MatchString(before):
	default:
		mayBeStage = !prose.MatchString(" "+typed) && (hasStageArguments || !prose.MatchString(arguments) && !moreProse.MatchString(arguments))
	}
	if mayBeStage {
		p.noteAmbiguity(at, 1, "|", `"|"`, explainStage(typed)+"; to search for the text, put it in quotes")
	}
}

// moreProse has words that prose lacks. Adding them there would change what some stored queries mean.
var moreProse = regexp.MustCompile(`\s(?:are|were|has|have|per)\s`)

// clockColumn is the end of a time, such as 10:00:01.5.
var clockColumn = regexp.MustCompile(`\d:\d\d[\d.,:Z+-]*\]?$`)

// endsWithFilter reports whether the last word before a bar is a comparison, a filter, a wildcard or the end of a phrase.
func endsWithFilter(word string) bool {
	h, isFilter := cutHead(strings.TrimLeft(word, "-("))
	return isFilter && h.operator != "=" || strings.HasSuffix(word, `"`) && !strings.Contains(word, `="`) || strings.HasSuffix(word, "*")
}

// shellCommands start no sentence.
var shellCommands = []string{"grep", "egrep", "wc", "uniq", "jq", "awk", "sed", "xargs", "rex", "dedup", "timechart", "line_format"}

// followsSyntax reports whether what comes before the bar at an offset cannot have been pasted from a line.
func (p *parser) followsSyntax(at int) bool {
	before := strings.TrimLeft(lastWord(p.src[:at]), "-(")
	h, isFilter := cutHead(before)
	return p.inWhere || before == "*" || isFilter && h.operator == ":" && (h.isOnlyField() || strings.IndexAny(before[h.length:], "=<>*(") == 0)
}

// prose is what follows a sentence's first word: a participle, or a few more words with an English one among them.
var prose = regexp.MustCompile(`^(?:\s+\S+)*?\s+(?:\pL{2,}(?:ed|ing)|done|ok|complete|error|failure|timeout|request|the|an?|of|for|from|to|is|was|not)(?:[\s:.,]|$)`)

// followsColumn reports whether the plain word before the bar at an offset is like a log's first column: a time, a level in capitals, or a name such as web-1.
func (p *parser) followsColumn(at int) bool {
	return p.previous == wordShape && strings.ContainsFunc(lastWord(p.src[:at]), func(r rune) bool { return unicode.IsDigit(r) || unicode.IsUpper(r) })
}

// explainStage says why a word after a bar starts no stage, and what to write.
func explainStage(typed string) string {
	word := strings.ToLower(typed)
	if isStageWord(word) {
		return "write this stage as in a | " + helpOf(word).Form + " (in lower case, with a space on each side of its \"|\")"
	}
	if advice := foreignStages[word]; advice != "" {
		return "there is no stage " + typed + ": " + advice
	}
	for _, ours := range stageWords() {
		if levenshtein.ComputeDistance(word, ours) <= min(2, len(ours)/2) && word[0] == ours[0] {
			return "there is no stage " + typed + ": write | " + ours
		}
	}
	return "there is no stage " + typed + ": the stages are " + strings.Join(stageWords(), ", ") + ", and either of two terms is written a OR b"
}

// sentence is what follows a stage's word in a pasted column, as in "10:00 | WARN | size limit reached".
var sentence = regexp.MustCompile(`^(?:(?:json|logfmt)\s+\pL+|size|top|stats|extract)\s+\pL+(?:[\s:.,]|$)`)

// isPastedColumn reports whether text, which starts with a stage's word, is one more column of a pasted line.
func (p *parser) isPastedColumn(text string) bool {
	text = text[:min(len(text), maxLookAhead)]
	_, arguments, _ := strings.Cut(text, " ")
	return p.textBars > 0 && sentence.MatchString(text) && !strings.HasPrefix(trimSpace(arguments), "from ")
}

// hasShape reports whether text, which starts with a stage's word, is that stage and no pasted column such as "limit reached".
func (p *parser) hasShape(word, text string) bool {
	shape := stages[word].shape
	if shape == nil || p.forRule {
		return shape == nil
	}
	if p.inStages && p.textBars == 0 {
		return true
	}
	text = text[:min(len(text), maxLookAhead)]
	arguments, _, _ := strings.Cut(text[len(word):], "|")
	inSubquery := p.start > 0
	mayBeColumn := word == "fields" && !inSubquery && !strings.Contains(arguments, ",") && prose.MatchString(arguments) && logColumn.MatchString(lastWord(p.src[:p.at]))
	return shape.MatchString(text) && (p.textBars == 0 || inSubquery) && !mayBeColumn
}

// logColumn is like a log's first column, and like no filter: a time, a level in capitals, or a name such as web-1.
var logColumn = regexp.MustCompile(`^(?:\d[\d:.,TZ+-]*:[\d.,Z]+|[A-Z]+|\pL[\pL-]*-\d+)$`)

// suspectLogQL judges the word that comes next.
func (p *parser) suspectLogQL() {
	if found := logQLRange.FindString(p.rest()[:min(len(p.rest()), maxLookAhead)]); found != "" {
		p.suspect(len(found), found, logQLAdvice)
	}
}

const logQLAdvice = "A function of a selector was searched for as text. Write filters without braces, and use count or | stats count() to total their lines."

const (
	operandPattern = `\(*(?:[\pL_@][\pL\d_.]*|\d[\w.]*)\)*`
	// A sign with no space beside it may be a part of a name or a value, so that needs an order to be compared.
	spacedSum = operandPattern + `(?:\s+[-+*/%]\s+` + operandPattern + `)+`
	gluedSum  = `\(*(?:[\pL_][\pL\d_]*|\d[\d.]*)(?:\s*[+*/%]\s*` + operandPattern + `)+`
)

// computed is a comparison with a side that would have to be worked out: arithmetic, a function, or another field.
var computed = regexp.MustCompile(`^(?:` + strings.Join([]string{
	`(?:` + spacedSum + `|[a-z_]+\([^()]*\))\s*(?:[<>]=?|[!=]?=)\s*[^\s=>]`,
	gluedSum + `\s*[<>]=?\s*-?\d`,
	habitName + `(?:\s*|:)(?:[<>]=?|[!=]?=)\s*` + spacedSum + `(?:[\s)]|$)`,
	habitName + `\s*[<>]=?\s*` + gluedSum + `(?:[\s)]|$)`,
}, "|") + `)`)

// In a where stage these are mistakes too: a comparison of two names, a sum that is compared with nothing, and a function that stands alone.
var (
	otherField = regexp.MustCompile(`^[\pL_][\pL\d_.]*\s*[<>]=?\s*[\pL_][\pL\d_.]*(?:[\s)]|$)`)
	loneSum    = regexp.MustCompile(`^` + habitName + `\s+[+*/%]\s+\d`)
	call       = regexp.MustCompile(`^(?i:is_?(?:not_?)?(?:null|empty)|like|match|contains|has|exists|(?:starts|ends)_?with|cidrmatch)\(`)
)

// quotedText is never syntax, whatever it holds. It may have been cut short.
var quotedText = regexp.MustCompile(`(?s)"(?:[^"\\]|\\.)*"?`)

// judgeArithmetic judges the term that comes next. In a where stage it is no pasted text.
func (p *parser) judgeArithmetic() error {
	if !p.inWhere && !p.suspicious {
		return nil
	}
	rest := quotedText.ReplaceAllLiteralString(p.rest()[:min(len(p.rest()), maxHabitLength)], `""`)
	for _, name := range p.columns { // A label such as count() is a name, and no function.
		if after, ok := strings.CutPrefix(rest, quotedText.ReplaceAllLiteralString(name, `""`)); ok && strings.HasSuffix(name, ")") {
			rest = "column" + after
		}
	}
	const advice = "a filter compares one field with a constant, as in took_ms:>5000 or user:*; compute that field first, as in | math a - b as more"
	found := computed.FindString(rest)
	switch {
	case p.inWhere && (found != "" || call.MatchString(rest) || loneSum.MatchString(rest) || otherField.MatchString(rest) && !strings.HasPrefix(rest, "level")):
		return p.errorAt(p.at, "where has no arithmetic or functions, and cannot compare two fields: %s; to search for the text, put it in quotes", advice)
	case strings.ContainsAny(found, "<>") && !strings.Contains(found, "("):
		p.suspect(len(found), found, "Arithmetic was searched for as text: "+advice+".")
	}
	return nil
}
