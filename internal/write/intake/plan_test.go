package intake

import (
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

func TestThePlanOfTheLargestChunkFitsInALine(t *testing.T) {
	t.Parallel()
	lines := 0
	decode := func(b *normal.Builder) error {
		for range 400_000 {
			b.SetTime(1e18)
			b.End()
		}
		return nil
	}
	_, err := normal.Run(normal.Options{InputBytes: math.MaxInt32}, decode, func(chunk normal.Chunk) error {
		lines = max(lines, len(chunk.Records))
		return nil
	})
	if err != nil || lines < 300_000 {
		t.Fatalf("the largest chunk has %d lines: %v", lines, err)
	}
	const mostFates = 258
	each := make([]fate, lines)
	for i := range each {
		each[i] = fateIn(math.MaxUint32 - line.Dataset(min(i, mostFates-1))) // Most lines have the last, whose index is the longest.
	}
	p, decoded := plan{lines: lines, digest: make([]byte, 32), stream: strings.Repeat("s", 32)}, new(plan)
	p.setFates(each)
	receipt := ingest.Receipt{Plan: pb.Append(nil, &p)}
	if size := receipt.Request().Records[0].Size(); size > line.MaxLineBytes {
		t.Errorf("the receipt has %d bytes", size)
	}
	err = pb.Decode(receipt.Plan, decoded)
	if got, fits := decoded.eachFate(lines); err != nil || !fits || !slices.Equal(got, each) {
		t.Errorf("the fates do not come back: %v", err)
	}
}

// Later releases must read these bytes. docs/formats/receipt.md explains them.
const goldenPlan = "0a040801100410041a206464646464646464646464646464646464646464646464646464646464646464220173280730013a03080001420400010200"

func TestAPlanHasItsDocumentedBytes(t *testing.T) {
	t.Parallel()
	p := plan{change: settings.Revision{Era: 1, At: 2}, lines: 4, digest: []byte(strings.Repeat("d", 32)), stream: "s", dataset: 7, addsTenant: true}
	p.setFates([]fate{fateIn(7), dropped, fateIn(0), fateIn(7)})
	if got := hex.EncodeToString(pb.Append(nil, &p)); got != goldenPlan {
		t.Errorf("the plan is %s", got)
	}
}

func FuzzPlan(f *testing.F) {
	golden, _ := hex.DecodeString(goldenPlan)
	f.Add(golden, uint8(4))
	f.Fuzz(func(t *testing.T, encoded []byte, lines uint8) {
		var p plan
		if pb.Decode(encoded, &p) != nil {
			return
		}
		if each, fits := p.eachFate(int(lines)); fits && len(each) != int(lines) {
			t.Errorf("%d lines have %d fates", lines, len(each))
		}
	})
}
