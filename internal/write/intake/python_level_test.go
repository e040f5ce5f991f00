package intake_test

import (
	"testing"
)

func TestAPythonRecordIsReadOnItsOwnScale(t *testing.T) {
	for members, want := range map[string]string{
		`"threadName":"main","funcName":"f"`: "error", `"lineno":3,"pathname":"a.py"`: "error",
		`"pid":1,"pathname":"a.py","threadName":"t"`: "error", `"pid":1,"pathname":"/bin/job","threadName":"MainThread"`: "error",
		`"lineno":3`: "warn", `"pathname":"/","lineno":3,"pid":1,"hostname":"h"`: "warn", `"levelname":"warn"`: "warn",
	} {
		g, text := newRuled(t, "rules: []"), `{"time":"2027-01-05T10:00:00Z","level":40,"msg":"x",`+members+`}`
		g.postLines(t, text)
		if got, _ := g.records[0].Field("level"); got != want {
			t.Errorf("%s: the level is %s", members, got)
		}
	}
}

func TestAURLsPathIsNoSignOfPython(t *testing.T) {
	records := shipUnder(t, "rules: []", `{"time":"2027-01-05T10:00:00Z","level":50,"pid":1,"pathname":"/cart","processName":"web","msg":"x"}`)
	if got, _ := records[0].Field("level"); got != "error" {
		t.Errorf("the level is %s", got)
	}
}
