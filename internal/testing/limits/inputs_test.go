package limits

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

var everyLine = flag.Bool("every-line", false, "run each query on every kind of line, and not only on those that cost it most")

// list joins so many copies of a text, each with its number in place of any #.
func list(n int, text, separator string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = strings.ReplaceAll(text, "#", strconv.Itoa(i))
	}
	return strings.Join(items, separator)
}

const textBytes = line.MaxLineBytes - 256

func filled(unit string) string { return strings.Repeat(unit, textBytes/len(unit)) }

func randomText(seed, bytes int, alphabet string) string {
	random, text := rand.New(rand.NewPCG(1, uint64(seed))), make([]byte, bytes)
	for i := range text {
		text[i] = alphabet[random.IntN(len(alphabet))]
	}
	return string(text)
}

// kinds has each kind of text, by a line's number.
var kinds = map[string]func(i int) string{
	"short":   func(i int) string { return fmt.Sprint(i) },
	"letters": func(i int) string { return randomText(i, textBytes, "abcdefghijklmnopqrstuvw") },
	"digits":  func(i int) string { return randomText(i, textBytes, "0123456789") },
	"decimal": func(i int) string { return "0." + randomText(i, 1990, "0123456789") + "e-999" },
	"tiny":    func(i int) string { return fmt.Sprint(i, "e", 999-i%1999) },
	"colours": func(i int) string { return fmt.Sprint(i, filled("É\x1b[1m\xff")) },
	"seconds": func(i int) string { return fmt.Sprint(i, filled("1s")) },
	"escapes": func(i int) string { return fmt.Sprintf(`{"m":"%d%s"}`, i, filled(`at pay\n`)) },
	"members": func(i int) string { return fmt.Sprintf(`{"m":%d,%s}`, i, list(90_000, `"#":1`, ",")) },
	"nested": func(i int) string {
		return strings.Repeat(`{"`+strings.Repeat("k", 32)+`":`, 30) + fmt.Sprintf(`{"m":%d,%s}`, i, list(80_000, `"#":""`, ",")) + strings.Repeat("}", 30)
	},
	"array":  func(i int) string { return fmt.Sprintf("[%s%d]", filled(`"a",`), i) },
	"pairs":  func(i int) string { return fmt.Sprint("m=", i, " ", filled(`m="a\n" b="`)) },
	"quotes": func(i int) string { return fmt.Sprint("m=", i, ` a="`, filled(` a=\"`)) },
}

// textsOf returns about 16 MiB of texts, or 20,000.
func textsOf(kind string) (texts []string) {
	for bytes := 0; bytes < 16<<20 && len(texts) < 20_000; bytes += len(texts[len(texts)-1]) {
		texts = append(texts, kinds[kind](len(texts)))
	}
	return texts
}

// limit is a query at the limits, and the kinds of text that cost it most.
type limit struct{ name, text, worst string }

func (l limit) kinds() []string {
	if *everyLine {
		return slices.Sorted(maps.Keys(kinds))
	}
	return strings.Fields(l.worst)
}

const costlyExpression = `(?s)[a-m].{990}[xz]{2}`

func repeated(stage string) string { return list(query.MaxStages-2, stage, " | ") }

// stageLimits returns those of every stage and function that the parser lists. The text is in the field f.
func stageLimits(fits func(syntax.Help) bool) (limits []limit) {
	forStage := map[string][]limit{
		"stats": {
			{"by a long field", "stats count() by f", "letters"},
			{"by 16 bins", "stats count() by " + list(query.MaxByFields, "bin(f, 0.#7) as g#", ", "), "decimal tiny"},
			{"with a costly condition", "stats count() if (f:/" + costlyExpression + "/)", "letters"},
		},
		"where": {
			{"with an expression", "where f:/" + costlyExpression + "/", "letters"},
			{"with 1,000 patterns", "where " + list(1000, "f:*a*É*x#*", " OR "), "colours array"},
			{"with 1,000 comparisons", "where " + list(1000, "f:<-#s", " OR "), "seconds"},
		},
		"extract": {
			{"30 times", repeated(`extract /(?s)(?P<a#>.*)/ from f`), "colours"},
			{"with 600 groups", "extract /(?s)" + list(600, "(?P<a#>.*)", "") + "/ from f", "letters"},
		},
		"json":    {{"30 times", repeated("json from f"), "escapes members nested"}},
		"logfmt":  {{"30 times", repeated("logfmt from f"), "pairs quotes"}},
		"top":     {{"30 times", repeated("top 10000"), "short"}},
		"sort":    {{"by 16 keys", "sort by " + list(query.MaxSortKeys, "f", ", ") + " | limit 10000", "decimal seconds"}},
		"limit":   {{"30 times", repeated("limit 10000"), "short"}},
		"math":    {{"with 64 long formulas", "math " + list(64, list(42, "f", "+")+" as m#", ","), "digits seconds"}, {"with 1,500 formulas", repeated("math " + strings.ReplaceAll(list(50, "f as m@_#", ","), "@", "#")), "short"}},
		"fields":  {{"30 times", repeated("fields f"), "short"}},
		"rename":  {{"30 times", repeated("rename " + list(32, "f as g,g as f", ",")), "short"}},
		"size":    {{"30 times", repeated("size"), "short"}},
		"dataset": {{"30 times", repeated("dataset"), "short"}},
	}
	for _, stage := range syntax.Stages {
		if len(forStage[stage.Name]) == 0 {
			panic("the stage " + stage.Name + " needs a query here")
		}
		for _, l := range forStage[stage.Name] {
			if fits(stage) {
				limits = append(limits, limit{stage.Name + " " + l.name, l.text, l.worst})
			}
		}
	}
	for _, f := range syntax.Functions {
		if fits(f) {
			limits = append(limits, limit{"32 of " + f.Name, "stats " + list(32, f.Form+" if (NOT f:=x#) as r#", ", "), "digits decimal tiny"})
		}
	}
	return limits
}

// logqlLimits are pipelines, for lines whose text is the message.
func logqlLimits() []limit {
	const withLabel = "| pattern `<f>` "
	limits := []limit{
		{"json 25 times", list(25, "| json", " "), "members nested"},
		{"json with 1,600 paths", list(25, "| json "+list(64, `a="m"`, ","), " "), "escapes"},
		{"logfmt 25 times", list(25, "| logfmt", " "), "pairs quotes"},
		{"regexp with 600 groups", "| regexp `(?s)" + list(600, "(?P<a#>.*)", "") + "`", "letters colours"},
		{"pattern with 1,000 captures", "| pattern `" + list(1000, "<a#>", "a") + "`", "letters"},
		{"decolorize 25 times", list(25, "| decolorize", " "), "colours"},
		{"250 line filters", "| decolorize |= " + list(250, "`x#`", " or "), "letters"},
		{"250 comparisons of numbers", withLabel + "| " + list(250, "f > #", " and "), "digits colours"},
		{"250 comparisons of durations", withLabel + "| " + list(250, "f > #s", " and "), "seconds colours"},
		{"250 comparisons of sizes", withLabel + "| " + list(250, "f > #KB", " and "), "digits colours"},
		{"drop 1,000 labels", "| json | drop " + list(1000, "a#", ","), "members"},
		{"keep 1,000 labels", "| json | keep " + list(1000, "a#", ","), "members"},
		{"label_format with 900 templates", withLabel + list(15, "| label_format "+list(60, "a#=`{{.f}}`", ","), " "), "letters"},
	}
	for _, call := range []string{
		"lower .f", "upper .f", "trim .f", `trimAll (printf "%sü" (repeat 300000 "¼")) (repeat 400000 "ü")`, "trimPrefix .f .f", "trimSuffix .f .f",
		"contains .f .f", "hasPrefix .f .f", "hasSuffix .f .f", "default .f .f", "trunc 9 .f", "substr 1 9 .f", `replace "" "a" .f`, "repeat 3 .f",
		`printf "% #x" .f`, `printf (repeat 50000 "%999d")`, "alignLeft 9 .f", "alignRight 9 .f", "int .f", "float64 .f",
		"add .f .f", "sub .f .f", "mul .f .f", "div .f 1", "mod .f 1", "eq .f __line__",
	} {
		name, _, _ := strings.Cut(call, " ")
		action := "{{$x:=" + call + "}}"
		limits = append(limits, limit{"a template of " + name, withLabel + "| line_format `" + strings.Repeat(action, 4096/len(action)) + "`", "digits colours"})
	}
	return limits
}
