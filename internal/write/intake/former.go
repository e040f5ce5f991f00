package intake

import (
	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// Members before cluster version 4 read a list of rules otherwise, and so may make other batches of a chunk.
// To a retry, the upgrade is therefore a change of the rules: from each list's former reading, to its present one.

func mayDiffer(program *rules.Program, chunk *ingest.Request) bool {
	return program != nil && (chunk.Long != nil || program.RespellsLevels())
}

// others returns the programs, beside the present one, by which a chunk may have been stored. They are newest first.
func (b *rulebook) others(chunk ingest.Request) (others []earlierProgram) {
	if mayDiffer(b.present, &chunk) {
		others = append(others, earlierProgram{b.present.Former(), b.upgradedBy})
	}
	for _, earlier := range b.earlier {
		others = append(others, earlier)
		if mayDiffer(earlier.program, &chunk) {
			earlier.program = earlier.program.Former()
			others = append(others, earlier)
		}
	}
	return others
}

// fresh returns the division for a chunk of which nothing is stored. While a retry may reach an old gateway, that is the
// one which it would make. As after any change of the rules, the lines that this drops then meet the present reading.
func (b *rulebook) fresh(present division) division {
	if b.upgradedBy != notUpgraded || present.chunk.Digest == nil || !mayDiffer(b.present, &present.chunk) {
		return present
	}
	former := b.divide(b.present.Former(), present.chunk)
	if former.sameBatches(present) || len(former.request.Parts) == 0 {
		return present
	}
	return b.masked(former)
}
