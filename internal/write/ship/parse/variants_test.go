package parse_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// samples are clean files. TIME and LEVEL stand for what each variant spells its own way.
var samples = map[string]string{
	"java":    "TIME LEVEL [main] c.e.Shop - no\njava.io.IOException: closed\n\tat a.B.c(B.java:1)\nTIME LEVEL [main] c.e.Shop - next\n",
	"bracket": "[TIME] [LEVEL] first\n[TIME] [LEVEL] second\n",
	"csv":     "7,\"TIME\",LEVEL,first\n8,\"TIME\",LEVEL,\"two\nlines\"\n",
	"tabs":    "web\tTIME\tLEVEL\tfirst\nweb\tTIME\tLEVEL\tsecond\n",
	"logfmt":  "time=\"TIME\" level=LEVEL msg=first\ntime=\"TIME\" level=LEVEL msg=second\n",
	"json":    `{"time":"TIME","level":"LEVEL","msg":"first"}` + "\n" + `{"time":"TIME","level":"LEVEL","msg":"second"}` + "\n",
	"compose": "web-1  | TIME LEVEL first\ndb-1   | TIME LEVEL second\n",
}

var (
	// The parser's zone is an hour east of UTC.
	spellings = []string{
		"2026-03-17 14:05:00", "2026-03-17T13:05:00Z", "2026-03-17t13:05:00z", "2026/03/17 14:05:00.000", "2026-3-17 14:05",
		"17.03.2026 14:05:00", "17.03.26 14:05:00", "17/03/2026 14:05:00", "3/17/2026 2:05:00 PM", "03/17/26 2:05 pm",
		"17-Mar-2026 14:05:00", "17 MARCH 2026 14:05:00", "Mar 17, 2026 2:05:00 PM", "Tue, 17 Mar 2026 13:05:00 GMT",
		"Tue Mar 17 14:05:00 2026", "mar 17 14:05:00", "2026-03-17 15:05:00 UTC+2", "20260317T130500Z",
		"2026-03-17\u00a013:05:00\u00a0UTC",
	}
	savings = map[string]func(string) string{
		"as it is":        func(s string) string { return s },
		"CRLF":            func(s string) string { return strings.ReplaceAll(s, "\n", "\r\n") },
		"CR":              func(s string) string { return strings.ReplaceAll(s, "\n", "\r") },
		"CRCRLF":          func(s string) string { return strings.ReplaceAll(s, "\n", "\r\r\n") },
		"empty rows":      func(s string) string { return "\n \n" + strings.ReplaceAll(s, "\n", "\n\n") + "\n\t\n" },
		"trailing spaces": func(s string) string { return strings.ReplaceAll(s, "\n", "  \n") },
		"no last newline": func(s string) string { return strings.TrimSuffix(s, "\n") },
		"byte-order mark": func(s string) string { return "\ufeff" + s },
	}
)

func TestFilesSavedAgainReadLikeCleanOnes(t *testing.T) {
	read := func(sample, spelling, level string, save func(string) string) (result string) {
		file := save(strings.NewReplacer("TIME", spelling, "LEVEL", level).Replace(sample))
		for _, r := range convert(t, file, len(file)) {
			found, _ := r.Field("level")
			message := strings.NewReplacer(spelling, "TIME", level, "LEVEL").Replace(r.Message)
			result += fmt.Sprintln(time.Unix(0, r.Time).UTC().Format(time.RFC3339), strings.ToLower(found), strings.Fields(message))
		}
		return result
	}
	for name, sample := range samples {
		clean := read(sample, spellings[0], "ERROR", savings["as it is"])
		if strings.Count(clean, "2026-03-17T13:05:00Z error ") != 2 || strings.Count(clean, "\n") != 2 {
			t.Fatalf("%s reads as\n%s", name, clean)
		}
		for _, spelling := range spellings {
			for _, level := range []string{"ERROR", "Error", "error"} {
				for saved, save := range savings {
					if got := read(sample, spelling, level, save); got != clean {
						t.Fatalf("%s with %q, %s and %s reads as\n%s\nand not as\n%s", name, spelling, level, saved, got, clean)
					}
				}
			}
		}
	}
}
