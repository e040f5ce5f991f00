package strictjson

import (
	"strings"
	"testing"
)

func TestNoPartOfARequestIsIgnored(t *testing.T) {
	for body, accepted := range map[string]bool{
		`{}`:                                     true,
		`null`:                                   true,
		` {"Query": "a", "names": ["b", "b"]}  `: true,
		`{"query":"names","names":["query"]}`:    true,
		`{"query":"a","query":"*"}`:              false,
		`{"query":"a","names":[],"QUERY":"*"}`:   false,
		`{"query":"a","qu\u0065ry":"*"}`:         false,
		`{"names":["a"],"name\u017f":["b"]}`:     false,
		`{"query":"a","query":null}`:             false,
		`{"confirm":false,"confirm":true}`:       false,
		`{"other":1}`:                            false,
		`{} {}`:                                  false,
		`[]`:                                     false,
	} {
		var request struct {
			Query   string   `json:"query"`
			Names   []string `json:"names"`
			Confirm bool     `json:"confirm"`
		}
		if err := Decode(strings.NewReader(body), &request); (err == nil) != accepted {
			t.Errorf("%s: got %v", body, err)
		}
	}
}
