package ship

import (
	"strings"
	"sync"
	"testing"
)

// The run commits only now and then, and is killed once it has unpacked all that it has taken.
func TestAKillLosesNoUnpackedLineOfAStreamThatIsTooLargeToKeep(t *testing.T) {
	t.Parallel()
	for _, commits := range []int{0, 2, 10} {
		r := newRig(t)
		reader, writer := r.pipeToStdin()
		r.config.Join, r.config.packedBytes = false, 64<<10
		text := r.randomLines(2 * partBytes)
		var writing sync.WaitGroup
		writing.Go(func() { _, _ = writer.Write(unfinished(text)) }) // A failure shows as missing lines.
		b, err := newBatch(r.config.StateDir, &r.config, r.config.destination(), newShipper(r.config).report)
		r.must(err)
		p := newPipe("-", &r.config, b.dir, nil)
		p.start(p.pumpAll)
		for n, unpacked := 0, 0; unpacked < len(text); n++ {
			next := <-p.chunks
			unpacked += len(next.data)
			if n < commits*4 {
				r.must(p.accept(b, next))
			}
			if n%4 == 3 {
				r.must(b.commit())
			}
		}
		p.abandon()
		writing.Wait()
		writer.Close()
		reader.Close()

		r.config.Stdin = strings.NewReader("")
		if _, err := Run(t.Context(), r.config); err != nil && !r.noticed("may be lost") {
			t.Fatal(err)
		}
		r.check()
	}
}
