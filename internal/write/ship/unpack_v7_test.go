package ship

import (
	"fmt"
	"slices"
	"testing"
)

// tarredV7 is tarred in the first format, whose header ends before the magic.
func tarredV7(text string) []byte {
	const sumAt, magicAt = 148, 257
	archive := tarred(text)
	header, sum := archive[:magicBytes], 0
	clear(header[magicAt:])
	copy(header[sumAt:], "        ")
	for _, b := range header {
		sum += int(b)
	}
	copy(header[sumAt:], fmt.Sprintf("%06o\x00", sum))
	return archive
}

func TestTheFirstFormatOfTarIsUnpacked(t *testing.T) {
	t.Parallel()
	archive := slices.Concat(tarredV7(tied("a")+tied("b")), tarredV7(tied("c")))
	for name, data := range map[string][]byte{"a.tar": archive, "a.tgz": gzipped(archive)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, name)
			r.appendText(name, string(data))
			r.written = []string{"a", "b", "c"}
			for range 2 {
				r.ship()
				r.check()
			}
		})
	}
}

func TestTextWithZerosIsNoTar(t *testing.T) {
	t.Parallel()
	damaged := tarredV7(tied("a"))
	damaged[0]++
	for _, start := range [][]byte{damaged, make([]byte, magicBytes), append([]byte(tied("a")), make([]byte, magicBytes)...)} {
		if isTar(start) {
			t.Errorf("%.40q passes for an archive", start)
		}
	}
}
