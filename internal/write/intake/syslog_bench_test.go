package intake_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/intake/syslog"
)

// BenchmarkSyslog times the framing and decoding of one round of a connection.
func BenchmarkSyslog(b *testing.B) {
	var batch gen.Batch
	gen.New(gen.Config{Seed: 1, Rate: 1000, Senders: 1, Shape: gen.Fleet}).Append(&batch, 0, 1799143200)
	var stream []byte
	for _, record := range batch.Records {
		stream = append(append(stream, intaketest.Syslog(record)...), '\n')
	}
	data := string(stream)
	decode := func(builder *normal.Builder) error {
		var framer syslog.Framer
		for rest := data; rest != ""; {
			frame, n := framer.Next(rest, true)
			syslog.AddFrame(builder, frame, "peer")
			rest = rest[n:]
		}
		return nil
	}
	options := normal.Options{Clock: stamp.Context{Near: 1799143200e9}, InputBytes: len(data)}
	for b.Loop() {
		if _, err := normal.Run(options, decode, func(normal.Chunk) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(batch.Records)), "ns/line")
}
