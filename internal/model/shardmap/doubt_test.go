package shardmap

import (
	"bytes"
	"testing"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// earlierDoubt is a doubt as releases up to 0.3.3 read and write it.
type earlierDoubt struct {
	until  int64
	reason string
}

func (d *earlierDoubt) Walk(c *pb.Codec) {
	pb.Int(c, 1, &d.until)
	pb.String(c, 2, &d.reason)
}

func TestADoubtIsStoredAsEarlierReleasesStoreIt(t *testing.T) {
	t.Parallel()
	const history = "an operator gave up the cold lines that the archive lacked, and began its history number "
	for text, want := range map[string]Doubt{
		"restored from a backup, which may lack later lines": {Kind: DoubtRestore},
		"recovered from the archive, which lacks the lines that had yet to be uploaded: " +
			"usually those of the last 15 minutes at most, and none from before the last flush": {Kind: DoubtRecovery},
		"an operator gave up the archive that it was to recover from, with its lines, flushed or not": {Kind: DoubtLostArchive},
		"an operator gave up the cold segments that the archive had lost":                             {Kind: DoubtLostSegments},
		history + "2":  {Kind: DoubtLostHistory},
		history + "19": {Kind: DoubtLostHistory, Era: 17},
		history + "02": {Reason: history + "02"},
		history:        {Reason: history},
		"a loss":       {Reason: "a loss"},
		"7":            {Reason: "7"},
		"":             {},
	} {
		want.Until = 5
		stored := pb.Append(nil, &earlierDoubt{want.Until, text})
		var got Doubt
		if err := pb.Decode(stored, &got); err != nil || got != want {
			t.Errorf("%q is read as %+v: %v", text, got, err)
		}
		if written := pb.Append(nil, &want); !bytes.Equal(written, stored) {
			t.Errorf("%+v is written as %q", want, written)
		}
	}
}
