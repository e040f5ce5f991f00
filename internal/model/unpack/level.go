package unpack

import "strings"

// LevelField is the name under which a line's level is stored, and LevelOriginal that of its spelling before it was rewritten.
const LevelField, LevelOriginal = "level", "level_original"

// BaseLevelNames and then LaterLevelNames are those from which ingest takes a line's level, in order of preference.
// The first list belongs to its base rules, and never changes.
var (
	BaseLevelNames = []string{LevelField, "severity", "log.level", "lvl", "loglevel", "log_level", "logLevel", "LogLevel", "Level", "levelname",
		"level_name", "@l", "@level", "severity_text", "severityText", "syslogseverity-text", "PRIORITY", "detected_level"}
	LaterLevelNames = []string{"SeverityText", "severity_number", "severityNumber", "SeverityNumber", "levelno"}
)

// startsLevel holds the first letters of the names in UsualLevel.
var startsLevel = [256]bool{'a': true, 'c': true, 'd': true, 'e': true, 'f': true, 'i': true, 'n': true, 'p': true, 's': true, 't': true, 'v': true, 'w': true}

// UsualLevel returns trace, debug, info, warn, error or fatal for a well-known
// name of a level in any letter case, and "" for any other word.
func UsualLevel(word string) string {
	var lower [len("informational")]byte
	if len(word) < 3 || len(word) > len(lower) || !startsLevel[word[0]|0x20] {
		return ""
	}
	for i, c := range []byte(word) {
		if c-'A' < 26 {
			c += 'a' - 'A'
		}
		lower[i] = c
	}
	switch string(lower[:len(word)]) {
	case "trace", "trc", "trce", "trac", "finer", "finest", "verbose", "vrb", "silly":
		return "trace"
	case "debug", "dbg", "dbug", "debu", "fine":
		return "debug"
	case "info", "inf", "information", "informational", "notice":
		return "info"
	case "warn", "wrn", "warning":
		return "warn"
	case "error", "err", "eror", "erro", "severe", "fail":
		return "error"
	case "fatal", "ftl", "fata", "crit", "critical", "alert", "emerg", "emergency", "panic", "dpanic":
		return "fatal"
	}
	return ""
}

// StoredLevel rewrites a well-known spelling of a level as its UsualLevel. Those six
// in any letter case, and levels that it does not know, come back unchanged.
func StoredLevel(level string) string {
	usual := UsualLevel(level)
	if usual == "" || len(usual) == len(level) && strings.EqualFold(usual, level) {
		return level
	}
	return usual
}
