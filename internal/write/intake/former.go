package intake

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// Members before cluster version 5 read a list of rules otherwise, and so may make other batches of a chunk.
// To a retry, the upgrade is therefore a change of the rules: from each list's former reading, to its present one.

// readingAt returns the program by which members of a cluster version divide a chunk.
func readingAt(version shardmap.ClusterVersion, program *rules.Program, chunk *ingest.Request) *rules.Program {
	switch {
	case program == nil:
	case version < shardmap.FourthClusterVersion && (chunk.Long != nil || program.WasReadOtherwise()):
		return program.Former()
	case version < shardmap.FifthClusterVersion && program.Spares():
		return program.Unsparing()
	}
	return program
}

// readingsOf returns the programs by which one list may have divided a chunk.
func readingsOf(program *rules.Program, chunk *ingest.Request) []*rules.Program {
	readings := []*rules.Program{program}
	for _, version := range []shardmap.ClusterVersion{shardmap.FourthClusterVersion, shardmap.ThirdClusterVersion} {
		if former := readingAt(version, program, chunk); former != program {
			readings = append(readings, former)
		}
	}
	return readings
}

// fresh returns the division for a chunk of which nothing is stored. While a retry may reach an old gateway, that is the
// one which it would make. As after any change of the rules, the lines that this drops then meet the present reading.
func (b *rulebook) fresh(present division, p piece) division {
	reading := readingAt(b.version, b.present, &present.chunk)
	if reading == b.present || present.chunk.Digest == nil {
		return present
	}
	former := b.divideBy(way{program: reading, form: present.form}, p)
	if former.sameBatches(present) || len(former.request.Parts) == 0 {
		return present
	}
	return former
}

// formerRecords returns a chunk's records as gateways before cluster version 5 read them.
func formerRecords(chunk normal.Chunk) []line.Record {
	records := slices.Clone(chunk.Records)
	for _, former := range chunk.Former {
		r := &records[former.Index]
		text, wasPushed := pushed.Text(r, new([]byte))
		r.Fields = slices.Clip(former.Fields)
		if wasPushed {
			r.Fields = append(r.Fields, line.Field{Name: pushed.TextField, Value: text})
		}
	}
	return records
}
