package template

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestAnIDDoesNotHideItsWords(t *testing.T) {
	for message, want := range map[string]string{
		"s3.upload.failed in 3 ms":             "<#>.upload.failed in <#> ms",
		"http2_stream_reset":                   "<#>_stream_reset",
		"login-success-2fa job-17-ok":          "<#>-success-<#> <#>-ok",
		"member 7 added, 8 DEAD, 9 face":       "member <#> added, <#> DEAD, <#> <#>",
		"s3UploadFailed, s3UploadSucceeded":    "<#>Failed, <#>",
		"in OAuth2ErrorHandler-7 Error404":     "in <#>Error-<#> <#>Error",
		"node7.dead":                           "<#>.dead",
		"web-17 payments-7d9f8-xkqzp":          "<#> <#>",
		"ann7@example.com at 2027-Jan":         "<#> at <#>",
		"1b4e28ba-dead-11d2-883f-0016d3cca427": "<#>",
	} {
		if got := of(message); got != want {
			t.Errorf("%q has the template %q, want %q", message, got, want)
		}
	}
	if got := of(strings.Repeat("failed-1-", 1000)); len(got) > cutBytes+maxWordBytes {
		t.Errorf("a template has %d bytes", len(got))
	}
}

func TestFailuresStayApart(t *testing.T) {
	var classes, remarks []string
	for i := range 60 {
		word := fmt.Sprintf("X%c%c", 'g'+i%20, 'g'+i/20)
		classes = append(classes, word, word+"Error")
		remarks = append(remarks, word+strings.Repeat(" "+word, i%7), word+strings.Repeat(" "+word, i%9)+" failed")
	}
	for _, messages := range [][]string{each("loaded the class %s", classes...), each("customer wrote: %s", remarks...)} {
		got := foldAll(messages)
		general := messages[0][:strings.LastIndexByte(messages[0], ' ')+1]
		if got[general+AnyWord]+got[general+Rest] != 60 || len(got) > MaxExceptions {
			t.Errorf("%q and others became %v", messages[0], got)
		}
	}
	if got := foldAll(each("the event is %s", "s3UploadFailed", "s3UploadSucceeded", "queued", "started")); got["the event is <#>Failed"] != 1 {
		t.Errorf("got %v", got)
	}
	if got := foldAll(each("the sync has ended with success=%s", "true", "false", "null")); len(got) != 3 {
		t.Errorf("got %v", got)
	}
	got := foldAll(each("the sync of this volume %s", "completed", "skipped", "paused"))
	if len(got) != 3 {
		t.Errorf("got %v", maps.Keys(got))
	}
}

// Whatever else an answer has, a line that tells of a failure is never in the pattern of the same line with a success.
func TestFailureAndSuccessAreNeverOnePattern(t *testing.T) {
	opposites := [][2]string{{"failed", "succeeded"}, {"dead", "added"}, {"down", "up"}, {"ERROR", "OK"}, {"unhealthy", "healthy"}, {"failure", "success"}}
	words := rapid.SampledFrom([]string{"job", "sync", "ann", "bob", "joy", "error", "timeout", "7", "web-1", "of", "x:"})
	rapid.Check(t, func(t *rapid.T) {
		pair := rapid.SampledFrom(opposites).Draw(t, "pair")
		head := strings.Join(rapid.SliceOfN(words, 0, 5).Draw(t, "head"), " ")
		spelling := rapid.SampledFrom([]string{"%s", "s3.upload.%s", "upload_%s", "v2-%s", "result=%s"}).Draw(t, "spelling")
		var pairs [][2]string
		lines := map[string]uint64{}
		for i := range rapid.IntRange(1, 80).Draw(t, "statements") {
			name := fmt.Sprintf("x%c%c", 'g'+i%20, 'g'+i/20)
			format := head + " " + strings.Repeat(name+" ", rapid.IntRange(0, 3).Draw(t, "names")) + spelling + " " + strings.Join(rapid.SliceOfN(words, 0, 2).Draw(t, "tail"), " ")
			bad, good := of(fmt.Sprintf(format, pair[0])), of(fmt.Sprintf(format, pair[1]))
			pairs = append(pairs, [2]string{bad, good})
			for _, text := range []string{bad, good, of(fmt.Sprintf(format, name)), of(fmt.Sprintf(format, "17"))} {
				lines[text]++
			}
		}
		var counts []Count
		for text, n := range lines {
			counts = append(counts, Count{text, n})
		}
		set := Fold(counts, func(int) bool { return false })
		for _, p := range pairs {
			at := set.Find(p[0])
			// Free text is divided once, into what tells of a failure and what does not.
			bothFail := at >= 0 && strings.HasSuffix(set.Patterns[at], "<!...>") && (strings.Contains(p[1], "error") || strings.Contains(p[1], "timeout"))
			if p[0] == p[1] || at >= 0 && at == set.Find(p[1]) && !bothFail {
				t.Fatalf("%q and %q are one pattern, of %q", p[0], p[1], set.Patterns)
			}
		}
	})
}
