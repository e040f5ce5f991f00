package normal

// UsualLevel rewrites a well-known spelling of a level as trace, debug, info,
// warn, error or fatal. Those six in any letter case, and levels that it does
// not know, come back unchanged.
func UsualLevel(level string) string {
	usual, respelled := lookUpLevel(level)
	if respelled {
		return usual
	}
	return level
}

// IsLevel reports whether word is a level in any well-known spelling.
func IsLevel(word string) bool {
	usual, _ := lookUpLevel(word)
	return usual != ""
}

func lookUpLevel(level string) (usual string, respelled bool) {
	var lower [len("informational")]byte
	if len(level) > len(lower) {
		return "", false
	}
	for i, c := range []byte(level) {
		if c-'A' < 26 {
			c += 'a' - 'A'
		}
		lower[i] = c
	}
	// 0 to 7 are syslog's severities, and 10 to 60 are bunyan's and pino's.
	switch string(lower[:len(level)]) {
	case "trace", "debug", "info", "warn", "error", "fatal":
		return level, false
	case "10", "trc", "finer", "finest", "verbose", "silly":
		return "trace", true
	case "7", "20", "dbg", "dbug", "fine":
		return "debug", true
	case "5", "6", "30", "inf", "information", "informational", "notice":
		return "info", true
	case "4", "40", "wrn", "warning":
		return "warn", true
	case "3", "50", "err", "eror", "erro", "severe":
		return "error", true
	case "0", "1", "2", "60", "ftl", "crit", "critical", "alert", "emerg", "emergency", "panic", "dpanic":
		return "fatal", true
	}
	return "", false
}
