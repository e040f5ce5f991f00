package syslog_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/write/intake/syslog"
)

// framesOf returns the frames of a connection that is still open, whose bytes came in these reads.
func framesOf(reads ...string) (frames []string) {
	var framer syslog.Framer
	data := ""
	for _, read := range reads {
		data += read
		for frame, n := framer.Next(data, false); n > 0; frame, n = framer.Next(data, false) {
			frames, data = append(frames, frame.Text), data[n:]
		}
	}
	return frames
}

func TestAMessageThatIsCutAtItsNewlinesLeavesTheNextOnesWhole(t *testing.T) {
	const stream = "<14>settings\na=1\nb=2\x00<11>failed\x00<11>trace\n  at main\x00"
	for cut := range strings.Index(stream, "<11>trace") {
		got := framesOf(stream[:cut], stream[cut:])
		if want := []string{"<11>failed\x00", "<11>trace\n  at main\x00"}; len(got) < 3 || !slices.Equal(got[len(got)-2:], want) || strings.Join(got, "") != stream {
			t.Errorf("in two reads that meet at %d: %q", cut, got)
		}
	}
	if got := framesOf("<14>settings\na=", "1\x00"); len(got) != 2 {
		t.Errorf("the end of a message is held back: %q", got)
	}
	if got := framesOf("<14>"+strings.Repeat("x", syslog.MaxFrameBytes), "x\x00<11>failed\x00"); got[len(got)-1] != "<11>failed\x00" {
		t.Errorf("after a message in pieces comes %.40q", got[len(got)-1])
	}
	if got := framesOf("no priority\x00", "<b>\n"); len(got) != 1 {
		t.Errorf("plain text is cut at a NUL: %q", got)
	}
}
