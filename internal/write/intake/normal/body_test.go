package normal_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// expectFields checks the fields that each message gives, in a request that does not say when it was sent.
// The record's time and message must stay as they were.
func expectFields(t *testing.T, cases map[string]string) {
	t.Helper()
	for message, want := range cases {
		body := timed + `"message":` + strconv.Quote(message) + "}"
		_, err := normal.Run(normal.Options{InputBytes: len(body)}, func(b *normal.Builder) error { return jsonLines(b, body) }, func(c normal.Chunk) error {
			r := c.Records[0]
			if r.Message != message {
				t.Errorf("%q became %q", message, r.Message)
			}
			r.Message = ""
			slices.SortFunc(r.Fields, func(a, b line.Field) int { return strings.Compare(a.Name, b.Name) })
			if got := intaketest.Format(r); got != strings.TrimSuffix(at+"||"+want, "|") {
				t.Errorf("%q\n got %s\nwant %s", message, got, want)
			}
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestKlogHasALevelByItsShape(t *testing.T) {
	const klog = "E0105 10:00:00.123456       1 reflector.go:147] no INFO"
	expectFields(t, map[string]string{
		klog:                                     "level=error",
		"W" + klog[1:]:                           "level=warn",
		at + " " + klog:                          "level=error",
		at + " stderr F " + klog:                 "level=error",
		"Jan  5 10:00:00 n1 kubelet[7]: " + klog: "app=kubelet|host=n1|level=error",
		at + " INFO " + klog:                     "level=INFO",
		"E0105 is the code":                      "",
		"flight E1234 10:00:00 is late":          "",
		"gate E0105 10:00:00 is shut":            "",
	})
}

func TestAWrappedMessageIsRead(t *testing.T) {
	docker := func(text string) string { return `{"log":` + strconv.Quote(text+"\n") + `,"stream":"stderr"}` }
	const want = "level=error|order=77|stream=stderr"
	expectFields(t, map[string]string{
		docker(`{"level":"error","msg":"declined","order":77}`):        want,
		docker(`level=error msg="card declined" order=77`):             want,
		docker(`2020-01-05 10:00:00 error declined order=77 stream=x`): want,
		docker(`{"message":"[error] declined","order":77}`):            want,
		docker("no error here"):                                        "stream=stderr",
		`{"message":"GET /a 500"}`:                                     "method=GET|path=/a|status=500",
		`{"level":"info","message":"WARNING: a=1"}`:                    "level=info",
		`INFO got {"message":"host=db-1 level=warn"}`:                  "level=INFO",
	})
}
