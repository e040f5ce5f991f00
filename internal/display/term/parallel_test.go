package term

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestParallelWritesWhatAPrinterDoes(t *testing.T) {
	for seed := range uint64(12) {
		rng, options := rand.New(rand.NewPCG(seed, 0)), Options{Format: []Format{Text, JSON, CSV}[seed%3], Zone: time.UTC}
		var want, got bytes.Buffer
		plain, parallel := NewPrinter(Screen{Writer: &want}, options), NewPrinter(Screen{Writer: &got}, options).Parallel()
		var wantErr error
		for i := range 300 * int(seed) {
			raw := fmt.Appendf(nil, `{"id":"%d","time":"2026-01-02T03:04:05Z","message":"=%d %s","fields":{"n":"%d"}}`, i, i, strings.Repeat(`é\n`, rng.IntN(200)), i)
			if i == 2500 {
				raw = raw[:20]
			}
			if wantErr == nil {
				wantErr = plain.Line(raw)
			}
			_ = parallel.Line(raw, rng.IntN(500) > 0) // Close has the same error
		}
		_ = plain.Flush() // a buffer does not fail
		if err := parallel.Close(); (err == nil) != (wantErr == nil) || !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("seed %d: %d bytes and %v, want %d and %v", seed, got.Len(), err, want.Len(), wantErr)
		}
	}
}
