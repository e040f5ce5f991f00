package parse_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestAContainersTraceIsOneEventAmongOthersLines(t *testing.T) {
	events := []string{
		"2027-01-05 11:00:00 ERROR no %d\njava.io.IOException: closed\n\tat a.B.c(B.java:1)\n\tat a.B.d(B.java:2)",
		"2027-01-05 11:00:00 ERROR no %d\nTraceback (most recent call last):\n  File \"a.py\", line 1\nKeyError: 1",
		"2027-01-05 11:00:00 INFO up %d",
	}
	prefixes := []string{"%s-1  | ", "%s-1  | 2027-01-05T10:00:00.123456789Z ", "[pod/%s/app] ", "\x1b[36m%s-1  | \x1b[0m"}
	rapid.Check(t, func(t2 *rapid.T) {
		format := rapid.SampledFrom(prefixes).Draw(t2, "prefix")
		var want, lines []string
		var queues [][]string
		for _, name := range []string{"web", "web2", "db"} {
			prefix := fmt.Sprintf(format, name)
			var queue []string
			for i, event := range rapid.SliceOfN(rapid.SampledFrom(events), 1, 4).Draw(t2, "events") {
				event = prefix + strings.ReplaceAll(fmt.Sprintf(event, i), "\n", "\n"+prefix)
				want, queue = append(want, event), append(queue, strings.Split(event, "\n")...)
			}
			queues = append(queues, queue)
		}
		for len(queues) > 0 {
			i := rapid.IntRange(0, len(queues)-1).Draw(t2, "turn")
			lines, queues[i] = append(lines, queues[i][0]), queues[i][1:]
			queues = slices.DeleteFunc(queues, func(queue []string) bool { return len(queue) == 0 })
		}
		text := strings.Join(lines, "\n") + rapid.SampledFrom([]string{"", "\n"}).Draw(t2, "end")
		read := func(step int) (messages []string) {
			for _, r := range convert(t, text, step) {
				messages = append(messages, r.Message)
			}
			return slices.Sorted(slices.Values(messages))
		}
		if got := read(len(text)); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t2.Fatalf("got %q", got)
		}
		// A trace may be split where a read ends, but no line is lost or repeated.
		got := strings.Split(strings.Join(read(rapid.IntRange(1, len(text)).Draw(t2, "step")), "\n"), "\n")
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(lines))) {
			t2.Fatalf("read in parts, the lines are %q", got)
		}
	})
}
