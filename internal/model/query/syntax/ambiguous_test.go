package syntax

import (
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestADeleteRefusesStuckText(t *testing.T) {
	checkMistakes(t, (*Query).RefuseForDelete, map[string]string{
		`host:"w-1"*^0`:            `Try: host:"w-1"*"0"`,
		`(host:="w 1"?^a*b) "c"*d`: `Try: (host:="w 1"?"a"*"b") "c"*"d"`,
		`* | where host:"a"*^-b`:   `Try: * | where host:"a"*"-b"`,
		`"a"*^b*"c"`:               "Quote it too",
	})
	for _, source := range []string{`host:"w-1"*"0"`, `host:"w-1"* 0`, `(host:"w-1"*)`, `host:w-1*0`, `"a", b`, `size="2",`} {
		if err := MustParse(source).RefuseForDelete(); err != nil {
			t.Errorf("%s: %v", source, err)
		}
	}
}

func TestStoredQueriesKeepTheirStuckText(t *testing.T) {
	const stored = `host:"w-1"*0`
	for _, parse := range []func(string) (*Query, error){Parse, ParseRule} {
		q, err := parse(stored)
		if err != nil {
			t.Fatal(err)
		}
		if q.String() != MustParse(`host:"w-1"* 0`).String() || q.RefuseForRule() != nil || q.RefuseSlip("an alert") != nil {
			t.Errorf("%s is refused, or has become %s", stored, q)
		}
	}
}

func TestANewQueryMayNotBeAmbiguous(t *testing.T) {
	checkMistakes(t, (*Query).RefuseAmbiguous, map[string]string{
		`host:^web\-17`:                      `Try: host:"web-17"`,
		`host=^web\-1* a`:                    `Try: host="web-1"* a`,
		`(path:^\/a\/f\(x\)) user:ann\ lee`:  `Try: (path:"/a/f(x)") user:"ann lee"`,
		`path:^C\:\\temp`:                    `Try: path:"C:\\temp"`,
		`id:in(-ip:^10\.1 | fields id)`:      `Try: id:in(-ip:"10.1" | fields id)`,
		`user:^{"id":42}`:                    `Try: user:(user.id:"42" OR `,
		`^{"msg": "paid", "n": [1], "a": 2}`: `Try: ("paid" a:"2" OR `,
		`^"id":42,"name":"ann"`:              "stored as fields",
		`88-4123 ^| lookup users`:            "there is no stage lookup",
		`host!="w-1"*^0`:                     `Try: host!="w-1"*"0"`,
		`-host:^web*"-my prod"`:              `Try: -host:"web"*"-my prod"`,
		`-^x\-id:5`:                          `Try: -x-id:5`,
		`^*{"id":42}*`:                       "stored as fields",
		`mail:^ann\@x.com`:                   `Try: mail:"ann@x.com"`,
		`a ^{"id":4`:                         "stored as fields",
	})
	for _, source := range []string{
		`C:\temp\*`, `path:C:\*`, `\\server\share`, `CORP\ann`, `a\`, `"web\-17"`, `'{"a":1, "b":2}'`, `/a\-b/`, `glob("*","a")`, `accept="*/*"`, `CORP\ann:5`, `web-1 | lookup failed`,
		`"level": "error"`, `body={"id":42}`, `message:{"id":42}`, `errors:[{"code":1}]`, `{}`, `* | stats count() if ("a":1), count()`,
	} {
		if err := MustParse(source).RefuseAmbiguous(); err != nil || Unambiguous(source) != source {
			t.Errorf("%s: %v", source, err)
		}
	}
}

func TestAStoredQueryIsRespelledWithItsMeaning(t *testing.T) {
	parts := []string{
		`host:`, `n=`, `n!=`, `x\-id:`, `"a"*`, `"a"`, `0`, `web\-1`, `\ `, `\)`, `*`, `?`, `{"id":42}`, `{"a": "b", `, `"c":1}`, ` `, ` `, ` OR `, `-`, `(`, `)`,
		` | lookup users`, ` | where `, ` | stats count() by host`, ` | stats p99(took) as p by dataset | where p>1s`, ` | sort by n | limit 3`,
	}
	rapid.Check(t, func(t *rapid.T) {
		stored := strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 1, 7).Draw(t, "parts"), "")
		q, err := Parse(stored)
		if err != nil {
			return
		}
		if opened := MustParse(Unambiguous(stored)); opened.RefuseAmbiguous() != nil || opened.String() != q.String() {
			t.Fatalf("%s has become %s", stored, opened.Source)
		}
	})
}

func TestStarredMembersAreRefused(t *testing.T) {
	if MustParse(`*"id":42,"name":"ann"*`).RefuseAmbiguous() == nil {
		t.Error("it runs, and would miss its record")
	}
}
