package normal

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// Each scale lists the levels of its steps, from 0.
var (
	syslogScale = []string{"fatal", "fatal", "fatal", "error", "warn", "info", "info", "debug"}
	bunyanScale = []string{"", "trace", "debug", "info", "warn", "error", "fatal"}
	pythonScale = []string{"", "debug", "info", "warn", "error", "fatal"}
)

// numberedLevel returns the usual word for a level that is a number or a
// letter, where the record shows which scale it is on. Otherwise it returns "",
// since 1 is "alert" to syslog and "info" to many a program.
func numberedLevel(name, value string, fields []line.Field) string {
	has := func(names ...string) bool {
		return slices.ContainsFunc(fields, func(f line.Field) bool { return slices.Contains(names, f.Name) })
	}
	switch name {
	case "PRIORITY":
		return onScale(syslogScale, value, 1)
	case "levelno":
		return onScale(pythonScale, value, 10)
	}
	switch {
	case name == "s" && !has("t.$date"):
		return ""
	case value != "" && text.LetterLevel(value[0]) != "" && strings.Trim(value[1:], "12345") == "":
		return text.LetterLevel(value[0]) // MongoDB's debug levels are D1 to D5.
	case has("short_message", "facility", "SYSLOG_FACILITY", "syslogfacility", "facility_label"):
		return onScale(syslogScale, value, 1)
	case name == "level" && has("lineno") && has("funcName") && has("msg") && !has("v", "levelno") && (!has("pid") || !has("hostname")):
		return onScale(pythonScale, value, 10) // These are the names in Python's own record.
	case name == "level" && (has("msg", "v") || has("pid") && has("hostname")) && !has("levelno"):
		return onScale(bunyanScale, value, 10)
	}
	return ""
}

// pythonNames are those of Python's own record that other loggers seldom have.
var pythonNames = []string{"lineno", "funcName", "pathname", "threadName", "processName", "exc_info", "relativeCreated"}

// pythonLevel returns a number's level on Python's scale, if the record has two of Python's names and none of pino's.
func pythonLevel(number string, fields []line.Field) string {
	level := onScale(pythonScale, number, 10)
	if level == "" {
		return ""
	}
	names := 0
	for _, f := range fields {
		if slices.Contains(pythonNames, f.Name) {
			names++
		}
	}
	if names < 2 || indexOf(fields, "v") >= 0 || indexOf(fields, "levelname") >= 0 || indexOf(fields, "pid") >= 0 && indexOf(fields, "hostname") >= 0 {
		return ""
	}
	// Python's own name for "pid" is "process".
	if indexOf(fields, "pid") >= 0 && !slices.ContainsFunc(fields, isOnlyPythons) {
		return ""
	}
	return level
}

// isOnlyPythons reports whether no program in JavaScript would write a field. It might well have a URL's "pathname", or a "processName".
func isOnlyPythons(f line.Field) bool {
	switch f.Name {
	case "pathname":
		return strings.HasSuffix(f.Value, ".py")
	case "processName", "threadName":
		return f.Value == "MainProcess" || f.Value == "MainThread"
	}
	return slices.Contains(pythonNames, f.Name)
}

// onScale returns the level of a number on a scale whose steps are step apart, or "".
func onScale(scale []string, number string, step int) string {
	if number == "" || len(number) > 2 || number[0]-'0' >= 10 {
		return ""
	}
	n, err := strconv.Atoi(number)
	if err != nil || n%step != 0 || n/step >= len(scale) {
		return ""
	}
	return scale[n/step]
}
