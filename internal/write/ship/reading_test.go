package ship

import (
	"archive/tar"
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// storedAt returns the time of the line that ends with some text.
func (r *rig) storedAt(end string) time.Time {
	r.t.Helper()
	for _, record := range r.store.Records() {
		if strings.HasSuffix(record.Message, end) {
			return time.Unix(0, record.Time).UTC()
		}
	}
	r.t.Fatalf("no line ends with %q: %q", end, r.store.Messages())
	return time.Time{}
}

func TestALineThatFollowsASilenceBetweenRunsTakesThePresent(t *testing.T) {
	t.Parallel()
	for silence, borrows := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		r := newRig(t, "app.log")
		then := time.Now().Add(-3 * time.Hour).Truncate(time.Second)
		r.appendText("app.log", then.Format(time.RFC3339)+" INFO started\n")
		r.must(os.Chtimes(r.path("app.log"), then, then))
		r.ship()
		r.appendText("app.log", "panic: crash\n")
		r.must(os.Chtimes(r.path("app.log"), then, then.Add(silence)))
		r.ship()
		if at := r.storedAt("crash"); at.Equal(then) != borrows {
			t.Errorf("%s after a line of %s, the next is dated %s", silence, then, at)
		}
	}
}

func TestEachFileOfAnArchiveIsReadByItself(t *testing.T) {
	t.Parallel()
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for n, text := range []string{"2026-01-01 09:00:00 INFO stopped\n", "payment failed", "17/03/2026 09:00:00 INFO eu\n", "03/04/2026 09:00:00 INFO fourth\n03/17/2026 09:00:00 INFO us\n"} {
		_ = w.WriteHeader(&tar.Header{Name: fmt.Sprint(n), Size: int64(len(text))})
		_, _ = w.Write([]byte(text))
	}
	w.Close()
	for _, piped := range []bool{false, true} {
		r := newRig(t, "logs.tgz")
		r.appendText("logs.tgz", string(gzipped(archive.Bytes())))
		if piped {
			r.config.Inputs, r.config.Stdin = []string{"-"}, bytes.NewReader(r.read("logs.tgz"))
		}
		r.ship()
		if got, at := r.store.Messages(), r.storedAt("fourth"); len(got) != 5 || at.Month() != time.March {
			t.Errorf("piped %t: stored %q, and the fourth of March as %s", piped, got, at)
		}
	}
}

func TestAnEncodingThatShiftsIsReadAcrossReads(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"iso-2022-jp", "hz-gb-2312"} {
		r := newRig(t, "app.log")
		r.must(r.config.Spell(Spelling{Encoding: name}))
		var text strings.Builder
		for text.Len() < 3*requestBytes/2 {
			r.written = append(r.written, fmt.Sprint("日本 ", len(r.written), strings.Repeat(" 中文", 40)))
			text.WriteString(r.written[len(r.written)-1] + "\n")
		}
		raw, err := r.config.Encoding.NewEncoder().String(text.String())
		r.must(err)
		r.appendText("app.log", raw)
		r.ship()
		r.ship()
		r.checkInAnyOrder()
	}
}
