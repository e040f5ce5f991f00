package ship

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

func TestReadingStopsWhereUTF8IsAppendedToWideText(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"utf-16le", "utf-16be", "utf-32le"} {
		for n := range 16 {
			marked, piped, isShort, goesOn := n&1 != 0, n&2 != 0, n&4 != 0, n&8 != 0
			t.Run(fmt.Sprintf("%s %04b", name, n), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, "a.log")
				e, err := LookupEncoding(name)
				r.must(err)
				r.written = []string{"first", "支付"}
				text, appended := tied("first")+tied("支付"), tied("in UTF-8")
				if marked {
					text = "\ufeff" + text
				} else {
					r.config.Encoding = e
				}
				raw, err := e.NewEncoder().String(text)
				r.must(err)
				if isShort {
					appended = "done\n"
				}
				if goesOn {
					later, _ := e.NewEncoder().String(tied("later"))
					appended += later
				}
				r.appendText("a.log", raw+appended)
				runs := 2
				if piped {
					r.config.Inputs, r.config.Stdin, runs = []string{"-"}, strings.NewReader(raw+appended), 1
				}
				for range runs {
					r.notices = nil
					if _, err := Run(t.Context(), r.config); err == nil || !r.noticed(fmt.Sprintf("to UTF-8 after byte %d,", len(raw))) {
						t.Fatalf("%v, with notices %q", err, r.notices)
					}
					r.check()
				}
			})
		}
	}
}

func TestAFollowedUTF16FileStopsAtUTF8(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log")
	r.appendText("a.log", string(wide([]byte(tied("first")))))
	r.written = []string{"first"}
	p := r.resting()
	r.appendText("a.log", tied("in UTF-8"))
	p.storesEachLineOnce()
	if len(p.s.report.problems) != 1 {
		t.Errorf("notices: %q", r.notices)
	}
}

func TestSoundUTF16IsNotTakenForUTF8(t *testing.T) {
	t.Parallel()
	var text strings.Builder
	text.WriteString("不上\n是上一\n支付不上 1\nあいうえおかきくけこさしすせそ\nकखगघचछजझटठडढणतथ\nਦਾ ਇੱਕ\nਤ a\n" + strings.Repeat("═", 40) + "《标题》\n" + strings.Repeat("支", 40_000) + "\n")
	random, common := rand.New(rand.NewPCG(1, 2)), []rune("的一是不了在人有我他这个们中来上大为和国地到以说时要就出会可也你对生能而子那得于着下自之年过发后作里用道行所然家种事成方多经么去法学如都同现当没动面起看定天分还进好小部其些主样理心她本前开但因只从想实支付失败，。《》")
	for range 50_000 {
		for range 1 + random.IntN(30) {
			text.WriteRune(common[random.IntN(len(common))])
		}
		text.WriteString([]string{"\n", "\r\n", " 42 "}[random.IntN(3)])
	}
	text.WriteString("\n")
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		raw, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().Bytes([]byte(text.String()))
		from, err := unpack(iotest.HalfReader(bytes.NewReader(raw)), false, 0)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(from); err != nil || string(got) != text.String() {
			t.Errorf("read %d bytes of %d: %v", len(got), text.Len(), err)
		}
	}
}

func TestACharacterThatIsCutInTwoIsNoSignOfAnotherEncoding(t *testing.T) {
	t.Parallel()
	const at = "2027-01-05T10:00:00Z "
	for text, isStray := range map[string]bool{
		at + "stdout P " + "支付"[:4] + "\n" + at + "stdout F " + "支付"[4:] + "\n":                        false,
		at + "stdout P " + "支付"[:4] + "\n" + at + "stderr F no\n" + at + "stdout F " + "支付"[4:] + "\n": false,
		at + "stdout P caf\xe9\n" + at + "stdout F  au lait\n":                                         true,
		"caf\xe9\n": true,
	} {
		r := newRig(t, "pod.log")
		r.appendText("pod.log", text)
		r.ship()
		if r.noticed("is not UTF-8") != isStray {
			t.Errorf("%q gave the notices %q", text, r.notices)
		}
	}
}
