package ship

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/short"
)

const cutText = "order 1 paid by ann\n{\"message\":\"order 2\"}\norder 3 paid by bob\n"

var cutLines = []string{"order 1 paid by ann", "order 2", "order 3 paid by bob"}

// wholeAndCut returns the messages of the stored lines that lack the mark, and of those that have it.
func (r *rig) wholeAndCut() (whole, cut []string) {
	messages := r.store.Messages()
	for i, record := range r.store.Records() {
		if slices.Contains(record.Fields, line.Field{Name: "line_cut", Value: "true"}) {
			cut = append(cut, messages[i])
		} else {
			whole = append(whole, messages[i])
		}
	}
	return whole, cut
}

// checkCutAt expects the lines of cutText, but for the one with a cut inside it, whose text must all be in marked lines.
func (r *rig) checkCutAt(at int) {
	r.t.Helper()
	whole, cut := r.wholeAndCut()
	want, n := slices.Clone(cutLines), strings.Count(cutText[:at], "\n")
	if len(cut) > 0 && at > 0 && cutText[at-1] != '\n' {
		want = slices.Delete(want, n, n+1)
		if joined := strings.Join(slices.Repeat(cut, 2), ""); !strings.Contains(joined, cutLines[n]) { // The parts come in either order.
			r.t.Errorf("cut at %d: the marked lines are %q", at, cut)
		}
	}
	if slices.Sort(whole); !slices.Equal(whole, want) {
		r.t.Errorf("cut at %d: stored %q, and marked %q", at, whole, cut)
	}
}

func atEveryByte(t *testing.T, size int, test func(t *testing.T, at int)) {
	var all sync.WaitGroup // Most only wait, so they need not take turns.
	for at := 1; at < size; at++ {
		all.Go(func() { t.Run(fmt.Sprint(at), func(t *testing.T) { test(t, at) }) })
		if at%64 == 0 {
			all.Wait()
		}
	}
	all.Wait()
}

func TestBothPartsOfALineThatTruncationCutsAreMarked(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"copied", "copied, and silent", "not copied", "copied, with zeros before the rest"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			atEveryByte(t, len(cutText), func(t *testing.T, at int) {
				r, flag := newRig(t, "app.log"), os.O_APPEND
				if strings.Contains(how, "zeros") {
					flag = 0
				}
				write := r.writer("app.log", flag)
				write(cutText[:at])
				p := r.resting()
				if how != "not copied" {
					r.copy("app.log", "app.log.1")
				}
				if r.truncate("app.log"); strings.Contains(how, "silent") {
					p.rest()
					p = p.restart()
				}
				write(cutText[at:])
				p.rest()
				r.sendOutbox()
				r.checkCutAt(at)
			})
		})
	}
}

func TestALastLineThatIsSentBeforeItGrowsIsMarked(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	atEveryByte(t, len(cutText), func(t *testing.T, at int) {
		r := newRig(t, "app.log")
		r.config.Join = false
		r.appendText("app.log", cutText[:at])
		r.age("app.log", 2*writerPatience)
		r.ship()
		r.appendText("app.log", cutText[at:])
		r.ship()
		whole, cut := r.wholeAndCut()
		if slices.Sort(whole); cutText[at] != '\n' && !slices.Equal(whole, cutLines) || len(cut) > 1 || len(whole)+len(cut) < len(cutLines) {
			t.Errorf("stored %q, and marked %q", whole, cut)
		}
	})
}

func TestBothPartsOfALineThatAStopCutsAreMarked(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	atEveryByte(t, len(cutText), func(t *testing.T, at int) {
		r := newRig(t)
		r.config.Join = false
		r.must(r.stopBetween([]byte(cutText[:at]), []byte(cutText[at:])))
		r.checkCutAt(at)
	})
}

// The pipe shows the same whether its writer has finished the line, or a new writer has begun another.
func TestALineThatSpansAKillIsWholeAndMarked(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	atEveryByte(t, len(cutText), func(t *testing.T, at int) {
		r := newRig(t)
		r.must(r.resume([]byte(cutText[:at]), []byte(cutText[at:])))
		r.checkCutAt(at)
		if _, cut := r.wholeAndCut(); (len(cut) == 1) != (cutText[at-1] != '\n') {
			t.Errorf("marked %q", cut)
		}
	})
}

// stopBetween stops a run once it has taken the start of a stream, and lets another read the rest.
func (r *rig) stopBetween(start, rest []byte) error {
	reader, writer, err := os.Pipe()
	r.must(err)
	r.stopInside(reader, writer, start)
	var running sync.WaitGroup
	running.Go(func() {
		_, _ = writer.Write(rest) // It fails if the run refuses the rest.
		writer.Close()
	})
	_, err = Run(r.t.Context(), r.config)
	reader.Close()
	running.Wait()
	return err
}

// stopInside stops a run once it has taken some bytes from a pipe.
func (r *rig) stopInside(reader, writer *os.File, start []byte) {
	r.config.Inputs, r.config.Stdin, r.config.grace = []string{"-"}, reader, time.Minute
	ctx, stop := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { _, _ = Run(ctx, r.config) }) // It reports the stop.
	_, err := writer.Write(start)
	r.eventually("the pipe is empty", func() bool { unread, _ := (&source{from: reader}).wait(0); return !unread })
	stop()
	running.Wait()
	r.must(err)
}

var packers = map[string]func([]byte) []byte{
	"gzip": gzipped, "zstd": compressors[".zst"], "xz": compressors[".xz"], "UTF-16": wide, "flushed gzip": unfinished,
	"tar":         func(text []byte) []byte { return tarred(string(text))[:2*magicBytes] },
	"tar in gzip": func(text []byte) []byte { return gzipped(tarred(string(text))) },
}

// The pipe goes on with the rest of the stream, or with a new writer's text.
func TestAPackedPipeThatIsCutAtAnyByteAddsNoLines(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const next = "a new writer's first line"
	for name, pack := range packers {
		data := pack([]byte(cutText))
		first := 1
		for !isPacked(data[:first]) {
			first++
		}
		for _, newWriter := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", newWriter), func(t *testing.T) {
				t.Parallel()
				atEveryByte(t, min(len(data), magicBytes+len(cutText)+8)-first+1, func(t *testing.T, n int) {
					at, r := first+n-1, newRig(t)
					rest := data[at:]
					if newWriter {
						rest = []byte(next + "\n")
					}
					err := r.resume(data[:at], rest)
					whole, cut := r.wholeAndCut()
					old := slices.DeleteFunc(slices.Clone(whole), func(message string) bool { return message == next })
					switch {
					case len(old) > len(cutLines) || !slices.Equal(old, cutLines[:len(old)]) || len(cut) > 1:
						t.Errorf("stored %q, and marked %q", whole, cut)
					case err == nil && (newWriter != slices.Contains(whole, next) || !newWriter && len(old) < len(cutLines)):
						t.Errorf("the run succeeded, and stored only %q", whole)
					case err != nil && (!r.noticed("cannot be resumed") || newWriter && name != "tar"):
						t.Errorf("%v, with notices %q", err, r.notices)
					}
				})
			})
		}
	}
}

func TestTheRestOfAStoppedRunsPackedPipeIsRefused(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for name, pack := range map[string]func([]byte) []byte{"gzip": gzipped, "UTF-16": wide, "tar in gzip": packers["tar in gzip"]} {
		for _, short := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " on a full disk: ", short), func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				r.config.short = short
				data := pack(r.randomLines(partBytes))
				err := r.stopBetween(data[:len(data)/2], data[len(data)/2:])
				whole, cut := r.wholeAndCut()
				if err == nil || !r.noticed("cannot be resumed") || len(whole) < len(r.written)/3 || !slices.Equal(whole, r.written[:len(whole)]) || len(cut) > 1 {
					t.Errorf("%v, after %d lines of %d, and %d cut ones. Notices: %q", err, len(whole), len(r.written), len(cut), r.notices)
				}
			})
		}
	}
}

func TestEveryRunRefusesTheRestOfAPackedPipeAndLeavesItThere(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	data := gzipped(r.randomLines(20_000))
	first := r.resume(data[:len(data)/2], data[len(data)/2:])
	stored := len(r.store.Messages())
	_, second := Run(t.Context(), r.config)
	var left bytes.Buffer
	_, err := left.ReadFrom(r.config.Stdin)
	if first == nil || second == nil || stored == 0 || len(r.store.Messages()) != stored || !bytes.Equal(left.Bytes(), data[len(data)/2:]) {
		t.Errorf("%v; %d lines, and then %d; %d bytes are left", errors.Join(first, second, err), stored, len(r.store.Messages()), left.Len())
	}
}

func TestAContainersCutLineWaitsInTheStateForItsRest(t *testing.T) {
	t.Parallel()
	for how, c := range map[string]struct {
		then       func(r *rig)
		whole, cut []string
	}{
		"it comes": {func(r *rig) { r.appendText("0.log", cri("stdout F bob")) }, []string{"first", "paid by bob"}, nil},
		"it comes and is rotated": {func(r *rig) {
			r.appendText("0.log", cri("stdout F bob"))
			r.copy("0.log", "0.log.20270105-110000")
			r.truncate("0.log")
			r.appendText("0.log", cri("stdout F next"))
		}, []string{"first", "paid by bob", "next"}, nil},
		"the log is deleted": {func(r *rig) { r.remove("0.log") }, []string{"first"}, []string{"paid by "}},
		"an hour passes": {func(r *rig) {
			p := r.start()
			p.s.tracker.watches.ofLog(filename(r.path("0.log"))).CutAt -= int64(writerPatience)
			p.rest()
			r.appendText("0.log", cri("stdout F bob"))
		}, []string{"first"}, []string{"paid by ", "bob"}},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "0.log")
			r.appendText("0.log", cri("stdout F first", "stdout P paid by "))
			r.resting().s.tracker.close()
			r.rename("0.log", "0.log.20270105-100000")
			r.appendText("0.log", "")
			r.ship()
			r.reserveInode("0.log.20270105-100000")
			r.remove("0.log.20270105-100000")
			tick()
			c.then(r)
			r.start().rest()
			r.sendOutbox()
			if whole, cut := r.wholeAndCut(); !slices.Equal(whole, c.whole) || !slices.Equal(cut, c.cut) {
				t.Errorf("stored %q, and marked %q", whole, cut)
			}
		})
	}
}
