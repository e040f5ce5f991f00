package loki_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/loki"
)

const at = "2027-01-05T10:00:00.000000001Z"

const sample = `{"streams":[{"values":[
	["1799143200000000001","plain",{"trace":"t"}],
	["never","{\"level\":50,\"msg\":\"inner\",\"a\":{\"b\":1}}"],
	[1799143200000000001,"{\"no\":\"message\"}"]],
	"stream":{"hostname":"h","n":1}}]}`

func TestJSON(t *testing.T) {
	intaketest.Expect(t, loki.DecodeJSON, sample,
		at+"|plain|host=h|hostname=h|n=1|trace=t",
		at+"|inner|a.b=1|host=h|hostname=h|level=error|level_original=50|n=1|time_original=never",
		at+`|{"no":"message"}|host=h|hostname=h|n=1|no=message`)
	for _, text := range []string{sample[:100], `{"lines":[]}`, `{"streams":[{"entries":[{"line":"x"}]}]}`} {
		if _, err := intaketest.Decode(t, loki.DecodeJSON, text); err == nil {
			t.Errorf("%s passed", text)
		}
	}
}

func field(number protowire.Number, data string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), data))
}

func push(labels string) string {
	when := string(protowire.AppendVarint([]byte{1 << 3}, 1799143200)) + "\x10\x01"
	return field(1, field(2, field(1, when)+field(2, "text")+field(3, field(1, "k")+field(2, "v")))+field(1, labels))
}

func TestProto(t *testing.T) {
	intaketest.Expect(t, loki.DecodeProto, push(`{a="b, \"c\"", "d.e" = "f",level="err"}`), at+`|text|a=b, "c"|d.e=f|k=v|level=error|level_original=err`)
	intaketest.Expect(t, loki.DecodeProto, push(`{a="b",c=d}`), at+`|text|a=b|k=v|labels=c=d}`)
	if _, err := intaketest.Decode(t, loki.DecodeProto, push("{}")[:20]); err == nil {
		t.Error("a cut protobuf passed")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sample)
	f.Add(push(`{a="b"}`))
	f.Fuzz(func(t *testing.T, data string) {
		fromJSON, _ := intaketest.Decode(t, loki.DecodeJSON, data)
		fromProto, _ := intaketest.Decode(t, loki.DecodeProto, data)
		if len(fromJSON)+len(fromProto) > len(data) {
			t.Fatal("more records than bytes")
		}
	})
}

func TestALabelWinsOverAMemberOfItsName(t *testing.T) {
	intaketest.Expect(t, loki.DecodeJSON, `{"streams":[{"stream":{"host":"web-1","app":"a"},"values":[["1799143200000000001","{\"msg\":\"m\",\"host\":\"db\",\"app\":\"a\"}"]]}]}`,
		at+"|m|app=a|host=web-1|host_2=db")
}
