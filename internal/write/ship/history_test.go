package ship

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"github.com/shardlight/shardlight/internal/testing/race"
)

var histories = race.TrialsFlag[int]("histories", 100, "how many random histories to try")

var compressors = map[string]func([]byte) []byte{
	".gz":  gzipped,
	".zst": func(data []byte) []byte { w, _ := zstd.NewWriter(nil); return w.EncodeAll(data, nil) },
	".xz": func(data []byte) []byte {
		var b bytes.Buffer
		w, _ := xz.WriterConfig{DictCap: 4096}.NewWriter(&b)
		_, _ = w.Write(data)
		w.Close()
		return b.Bytes()
	},
}

// history is one random life of a log, and of the shipper that follows it.
type history struct {
	*rig
	random *rand.Rand
	p      *stepper
	steps  []string

	name string // of the log
	// add appends a line to the log, and renew does what follows its rotation.
	add   func(message string)
	renew func()
	// nameOf returns the name of a generation, counting from 1.
	nameOf func(n int) string
	// shifts says that the newest generation is always number 1, as with logrotate.
	shifts       bool
	copyTruncate bool
	lasting      bool // half of the copies are followed by no truncation, as with logrotate's "copy"
	crashLoop    bool // generations start with the same lines
	suffix       string
	delay        bool // the newest generation stays uncompressed
	keepsTimes   bool

	rotated []string // oldest first
	made    int
}

func (h *history) note(format string, args ...any) {
	h.steps = append(h.steps, fmt.Sprintf(format, args...))
}

func (h *history) kill() {
	h.p.s.tracker.close()
	h.p = h.start()
}

// look lets the shipper do a part of its work, or nothing.
func (h *history) look() {
	switch h.random.IntN(14) {
	case 0:
		h.note("scan")
		h.p.scan()
	case 1:
		h.note("read")
		h.p.readAll()
	case 2:
		h.note("poll")
		h.p.poll()
	case 3, 4:
		h.note("kill")
		h.kill()
	case 5:
		h.note("poll with a full outbox")
		h.p.scan()
		h.must(h.p.s.batch.commit())
	case 6:
		h.note("start while the directory is away")
		h.must(os.Rename(h.dir, h.dir+"-away"))
		h.kill()
		h.p.poll()
		h.must(os.Rename(h.dir+"-away", h.dir))
	}
}

func (h *history) write() {
	for n := range h.random.IntN(4) {
		message := fmt.Sprint(len(h.written), strings.Repeat(" filler", h.random.IntN(100)))
		if h.crashLoop && h.random.IntN(8) > 0 {
			message = fmt.Sprint("crash ", n)
		}
		h.note("write %.8q", message)
		h.add(message)
		h.look()
	}
}

// copyInSteps writes a file in two parts, as a shipper may see it.
func (h *history) copyInSteps(from, to string, data []byte) {
	info, err := os.Stat(h.path(from))
	h.must(err)
	cut := h.random.IntN(len(data) + 1)
	h.note("begin %s", to)
	h.appendText(to, string(data[:cut]))
	h.look()
	h.note("finish %s", to)
	h.appendText(to, string(data[cut:]))
	if h.keepsTimes {
		h.must(os.Chtimes(h.path(to), time.Time{}, info.ModTime()))
	}
	h.look()
}

func (h *history) compressNewest() {
	if len(h.rotated) == 0 || h.suffix == "" {
		return
	}
	name := &h.rotated[len(h.rotated)-1]
	h.copyInSteps(*name, *name+h.suffix, compressors[h.suffix](h.read(*name)))
	h.note("remove %s", *name)
	h.remove(*name)
	*name += h.suffix
	h.look()
}

func (h *history) rotate() {
	if h.delay {
		h.compressNewest()
	}
	h.made++
	to := h.nameOf(h.made)
	if h.shifts {
		for i, name := range h.rotated {
			h.rotated[i] = h.nameOf(len(h.rotated)-i+1) + name[len(withoutCompression(name)):]
			h.rename(name, h.rotated[i])
		}
		to = h.nameOf(1)
	}
	h.rotated = append(h.rotated, to)
	if h.copyTruncate {
		h.copyInSteps(h.name, to, h.read(h.name))
		if !h.lasting || h.random.IntN(2) == 0 {
			h.note("truncate")
			h.truncate(h.name)
		}
	} else {
		h.note("rename to %s", to)
		h.rename(h.name, to)
		h.look()
		h.appendText(h.name, "")
	}
	h.renew()
	h.look()
	if !h.delay {
		h.compressNewest()
	}
}

// expire deletes old generations, once the shipper has read them and seen that they are gone.
func (h *history) expire() {
	h.note("catch up, and delete all generations but one")
	h.kill()
	h.p.s.tracker.patience = 0 // no rotation is under way
	h.p.poll()
	h.p.poll()
	for ; len(h.rotated) > 1; h.rotated = h.rotated[1:] {
		h.remove(h.rotated[0])
	}
	h.kill()
	h.p.poll()
}

// dating is what the lines of a history say about when they were written.
type dating int

const (
	oneTime  dating = iota // all have the same whole second
	ownTimes               // each has its own
	noTimes
)

// A seed picks a way of rotating, what is logged, and where the shipper looks,
// stalls and dies. Every line must be stored once.
func TestRandomHistories(t *testing.T) {
	t.Parallel()
	randomHistories(t, oneTime, 7000135, 9000963, 11000009, 11000708, 15000235, 15002262) // these once failed
}

// Rotation may also use another directory, or leave lasting copies. Dated lines must still be stored once.
func TestRandomHistoriesOfDatedLines(t *testing.T) {
	t.Parallel()
	randomHistories(t, ownTimes)
}

// Lines with no times may then repeat, with a notice. None may be lost, even if a truncated log gets the same text again.
func TestRandomHistoriesOfUndatedLines(t *testing.T) {
	t.Parallel()
	randomHistories(t, noTimes)
}

func randomHistories(t *testing.T, times dating, kept ...uint64) {
	names := []func(int) string{
		func(n int) string { return fmt.Sprint("app.log.", n) },
		func(n int) string { return fmt.Sprint("app.log-", 20270100+n) },
		func(n int) string { return fmt.Sprintf("app_%d.log", n) },
		func(n int) string { return fmt.Sprintf("app-03-17-2026-%d.log", n) },
	}
	for _, seed := range slices.AppendSeq(kept, seeds(histories())) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			either := func() bool { return random.IntN(2) == 0 }
			naming, pattern := random.IntN(len(names)), []string{"app.log", "app.log*", "*.log", "*"}[random.IntN(4)]
			h := &history{
				rig: newRig(t, pattern), random: random, nameOf: names[naming], shifts: naming%2 == 0,
				copyTruncate: random.IntN(3) == 0, delay: either(), keepsTimes: either(),
				suffix: []string{"", ".gz", ".zst", ".xz"}[random.IntN(4)],
			}
			log := []func(string, ...string){oneTime: h.log, ownTimes: h.logNow, noTimes: h.say}[times]
			h.name, h.add, h.renew = "app.log", func(message string) { log("app.log", message) }, func() {}
			h.crashLoop = (!h.copyTruncate || times != oneTime) && either()
			if times != oneTime {
				h.config.Join, h.lasting = false, h.copyTruncate && random.IntN(3) == 0
				if naming < 2 && either() {
					h.useOldDirectory(either())
				}
			}
			h.appendText("other.txt", "")
			h.add("first")
			h.p = h.start()
			h.p.scan()
			h.must(h.p.s.batch.commit())
			for range 8 {
				tick()
				h.write()
				tick()
				if h.rotate(); random.IntN(6) == 0 {
					h.expire()
				}
			}
			h.expire()
			h.sendOutbox()
			h.ship()
			lost, extra := h.lostAndExtra()
			mayRepeat := times == noTimes && (h.copyTruncate || len(h.config.Inputs) > 1) && (h.noticed("sending all of it") || h.noticed("may repeat"))
			// Equal timestamps keep their order where names and times of modification show it.
			ordered := times == oneTime && !h.crashLoop && naming < 2 && (!h.delay || h.keepsTimes)
			if len(lost) > 0 || len(extra) > 0 && !mayRepeat || ordered && !slices.Equal(h.store.Messages(), h.written) {
				t.Fatalf("lost %.8q, repeated %.8q: pattern %s and %d more, keeping times %t\n%s\nnotices: %q",
					lost, extra, pattern, len(h.config.Inputs)-1, h.keepsTimes, strings.Join(h.steps, "; "), h.notices)
			}
		})
	}
}

// useOldDirectory makes rotation put its files into a subdirectory, as logrotate's olddir does.
func (h *history) useOldDirectory(named bool) {
	h.must(os.Mkdir(h.path("old"), 0o700))
	h.appendText("old/other.txt", "")
	beside := h.nameOf
	h.nameOf = func(n int) string { return "old/" + beside(n) }
	if named {
		h.config.Inputs = append(h.config.Inputs, h.path("old/*"))
	}
}
