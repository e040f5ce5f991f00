package shardmap

import (
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Doubt records that lines saved before Until (Unix nanoseconds) may be gone.
// Their senders may have given them any timestamps.
type Doubt struct {
	Until int64
	Kind  DoubtKind
	// Era, in a DoubtLostHistory, is that of the boundary whose commits are given up.
	Era uint64
	// Reason, in a DoubtLoss, says what happened. Nothing is decided by it.
	Reason string
}

// DoubtKind decides what a shard's replicas may give up while the doubt stands.
type DoubtKind uint8

const (
	// DoubtLoss is about lines that the replicas have lost. It lets them give up nothing in the archive.
	DoubtLoss DoubtKind = iota
	// DoubtRestore is what a restore by an earlier program gave every shard. Stored maps may have it.
	DoubtRestore
	// DoubtRecovery is about a shard that has come back from the archive.
	DoubtRecovery
	// DoubtLostArchive lets a shard do without its recovery.
	DoubtLostArchive
	// DoubtLostSegments lets a shard do without the cold segments that the archive has lost.
	DoubtLostSegments
	// DoubtLostHistory lets a shard end an era of its boundary.
	DoubtLostHistory
)

// storedKinds has the text by which a stored doubt gives its kind. These are part of the map's format, and never change.
// That of DoubtLostHistory is followed by the era, plus firstHistory.
var storedKinds = map[DoubtKind]string{
	DoubtRestore: "restored from a backup, which may lack later lines",
	DoubtRecovery: "recovered from the archive, which lacks the lines that had yet to be uploaded: " +
		"usually those of the last 15 minutes at most, and none from before the last flush",
	DoubtLostArchive:  "an operator gave up the archive that it was to recover from, with its lines, flushed or not",
	DoubtLostSegments: "an operator gave up the cold segments that the archive had lost",
	DoubtLostHistory:  "an operator gave up the cold lines that the archive lacked, and began its history number ",
}

// firstHistory is the number of the history that follows era 0, for an operator who counts from 1.
const firstHistory = 2

// Explain tells an operator what happened. To reword a kind, give it a case here, and leave storedKinds alone.
func (d Doubt) Explain() string { return d.storedText() }

func (d Doubt) storedText() string {
	switch d.Kind {
	case DoubtLoss:
		return d.Reason
	case DoubtLostHistory:
		return storedKinds[d.Kind] + strconv.FormatUint(d.Era+firstHistory, 10)
	}
	return storedKinds[d.Kind]
}

// parseDoubt is the inverse of storedText. Any text that it does not know is the Reason of a DoubtLoss.
func parseDoubt(until int64, text string) Doubt {
	for kind, stored := range storedKinds {
		d := Doubt{Until: until, Kind: kind}
		if number, err := strconv.ParseUint(strings.TrimPrefix(text, stored), 10, 64); err == nil {
			d.Era = number - firstHistory
		}
		if d.storedText() == text {
			return d
		}
	}
	return Doubt{Until: until, Reason: text}
}

// Walk implements pb.Walker.
func (d *Doubt) Walk(c *pb.Codec) {
	text := d.storedText()
	pb.Int(c, 1, &d.Until)
	pb.String(c, 2, &text)
	if c.Decoding() {
		*d = parseDoubt(d.Until, text)
	}
}
