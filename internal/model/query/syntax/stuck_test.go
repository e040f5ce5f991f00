package syntax

import "testing"

func TestADeleteRefusesStuckText(t *testing.T) {
	checkMistakes(t, (*Query).RefuseForDelete, map[string]string{
		`host:"w-1"*^0`:            `Try: host:"w-1"*"0"`,
		`(host:="w 1"?^a*b) "c"*d`: `Try: (host:="w 1"?"a"*"b") "c"*"d"`,
		`* | where host:"a"*^-b`:   `Try: * | where host:"a"*"-b"`,
		`"a"*^b*"c"`:               "Quote it too",
	})
	for _, source := range []string{`host:"w-1"*"0"`, `host:"w-1"* 0`, `(host:"w-1"*)`, `host:w-1*0`, `"a", b`, `size="2"*3`} {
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
