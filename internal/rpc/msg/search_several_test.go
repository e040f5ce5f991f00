package msg

import (
	"bytes"
	"testing"

	"github.com/shardlight/shardlight/internal/model/pb"
)

func TestOtherPartsOutliveTheBufferOfTheLines(t *testing.T) {
	sent := &SeveralReplies{Answer: Answer{Loss: Loss{Reason: "a disk failed"}}, Parts: []Reply{
		&Counts{Total: 7, Table: Table(nil).AppendRow("web-1", true, []Cell{{Count: 7}})},
		&Lines{Data: []byte("few")},
		&Lines{Data: bytes.Repeat([]byte("many"), LargeRepliesBytes)},
	}}
	buffer := pb.Append(nil, sent)
	var got SeveralReplies
	if err := pb.Decode(buffer, &got); err != nil {
		t.Fatal(err)
	}
	GiveBuffer(&got, buffer)
	if len(got.Parts[2].(*Lines).Buffer) != len(buffer) || got.Parts[1].(*Lines).Buffer != nil {
		t.Fatal("only the many lines should have the buffer")
	}
	clear(buffer)
	sent.Parts, got.Parts = sent.Parts[:2], got.Parts[:2]
	if !bytes.Equal(pb.Append(nil, &got), pb.Append(nil, sent)) {
		t.Errorf("reusing the buffer changed the rest of the reply to %+v", got)
	}
}
