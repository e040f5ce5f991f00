package syntax

// Help describes a stage or a function. The terminal's help, the page's help and completion, and the advice in errors all come from these lists.
type Help struct {
	// Name starts the Form, which shows how it is written.
	Name string `json:"name"`
	Form string `json:"form"`
	Note string `json:"note"`
	// Typed is what completion puts before the caret, and Closing after it.
	Typed   string `json:"typed"`
	Closing string `json:"closing,omitempty"`
	// OnLines and OnRows say whether it can come before the first stats, or in that, and whether after it.
	OnLines bool `json:"on_lines,omitempty"`
	OnRows  bool `json:"on_rows,omitempty"`
}

// Stages lists the stages, the most used first.
var Stages = []Help{
	{"stats", "stats count(), p99(took) by service", "a table of counts, sums or percentiles", "stats ", "", true, true},
	{"where", "where QUERY", "keep the lines or rows that match", "where ", "", true, true},
	{"extract", `extract /order (?P<order>\S+)/`, "make a field of each named group", "extract /(?P<value>", `\S+)/`, true, false},
	{"json", "json", "make fields of a JSON object", "json ", "", true, false},
	{"logfmt", "logfmt", "make fields of key=value", "logfmt ", "", true, false},
	{"top", "top 10", "keep the highest groups", "top 10", "", false, true},
	{"sort", "sort by took desc, host", "order lines or rows", "sort by ", "", true, true},
	{"limit", "limit 10", "keep the first lines or rows, or rows per step", "limit 10", "", true, true},
	{"math", "math bad / all as ratio", "compute with + - * / round floor abs", "math ", "", true, true},
	{"fields", "fields host, took", "keep only these fields or columns", "fields ", "", true, true},
	{"rename", "rename took as latency", "rename fields or columns", "rename ", "", true, true},
	{"size", "size", "make the field line_bytes", "size ", "", true, false},
	{"dataset", "dataset", "make the field dataset", "dataset ", "", true, false},
}

// Functions lists what a stats stage computes.
var Functions = []Help{
	{"count", "count()", "how many lines", "count()", "", true, true},
	{"distinct", "distinct(f)", "how many different values", "distinct(", "", true, true},
	{"sum", "sum(f)", "the sum", "sum(", "", true, true},
	{"avg", "avg(f)", "the mean", "avg(", "", true, true},
	{"min", "min(f)", "the least, or the earliest time", "min(", "", true, true},
	{"max", "max(f)", "the greatest, or the latest time", "max(", "", true, true},
	{"p50", "p50(f)", "the median", "p50(", "", true, true},
	{"p90", "p90(f)", "a percentile", "p90(", "", true, true},
	{"p99", "p99(f)", "a percentile", "p99(", "", true, true},
	{"rate", "rate()", "lines a second", "rate()", "", true, true},
	{"first", "first(f)", "the earliest line's value", "first(", "", true, false},
	{"last", "last(f)", "the latest line's value", "last(", "", true, false},
	{"values", "values(f)", "up to 100 different values", "values(", "", true, true},
}

// Clauses lists the other forms that go with stages.
var Clauses = []Help{
	{"if", "count() if (level:error) as bad", "a function of some lines only", "if (", ")", true, true},
	{"bin", "by bin(took_ms, 100) as bucket", "group numbers or durations in buckets", "bin(", "", true, true},
	{"in", "id:in(level:error | fields id)", "filter by another query's values", "in(", " | fields )", true, false},
}

// helpOf returns the entry of one of the stages.
func helpOf(word string) Help {
	for _, h := range Stages {
		if h.Name == word {
			return h
		}
	}
	panic("syntax: the stage " + word + " is not listed")
}
