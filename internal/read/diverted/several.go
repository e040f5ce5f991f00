package diverted

import "github.com/shardlight/shardlight/internal/rpc/msg"

// Counts that go to a shard in one request share a snapshot, and mostly have the same questions about diverted batches.

// AskOnce leaves each list of batches, and the question about dated ones, in only the first of a request's counts that has it.
func AskOnce(parts []msg.Request) {
	var sent [16]byte
	askedForDated := false
	for _, part := range parts {
		count, isCount := part.(*msg.Count)
		if !isCount {
			continue
		}
		switch {
		case count.Known.Listed() == 0:
		case count.Known.Digest == sent:
			count.Known = count.Known.Named()
		default:
			sent = count.Known.Digest
		}
		count.Volunteer = count.Volunteer && !askedForDated
		askedForDated = askedForDated || count.Volunteer
	}
}

// ShareAnswers gives the answer about dated batches to each later count in the same reply.
func ShareAnswers(parts []msg.Reply) {
	var dated msg.DatedBatches
	for _, part := range parts {
		switch counts, isCounts := part.(*msg.Counts); {
		case !isCounts:
		case counts.Dated.Seed != 0:
			dated = counts.Dated
		default:
			counts.Dated = dated
		}
	}
}
