package deletion

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

var testKeys, testScope = Keys{{1}}, Scope{Before: 100, From: 10, To: 20}

func newRecord(t *testing.T, q string, keys Keys, lines ...line.Key) *Record {
	t.Helper()
	r, err := New(Rule{Scope: testScope, Filter: Filter{syntax.MustParse(q)}}, lines, keys)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func record(message string, fields ...string) line.Record {
	r := line.Record{Time: 10, Message: message}
	for pair := range slices.Chunk(fields, 2) {
		r.Fields = append(r.Fields, line.Field{Name: pair[0], Value: pair[1]})
	}
	return r
}

var samples = []line.Record{
	0: record("login with Hunter2 failed", "level", "error", "user_id", "7"),
	1: record("form posted", "form.hunter2", "", "host", "web-17"),
	2: record("myhunter22 took 750ms", "took", "750ms", "status", "503", "ip", "10.1.2.3"),
	3: record(`{"card":"4111"} user=ann`, "tags", `["prod","eu"]`, "version", "2.10"),
	4: record("CAFÉ user", "version", "2.1", "host", "db-1"),
	5: record(""),
}

// storedRules are queries as language 1 stores them, and the samples that each takes. Add to them, and never change one.
var storedRules = map[string][]int{
	`*`:                                {0, 1, 2, 3, 4, 5},
	`"hunter2"`:                        {0, 1},
	`*"hunter"*`:                       {0, 1, 2},
	`"hunter"*`:                        {0},
	`*"22"`:                            {2},
	`"user"`:                           {3, 4},
	`"café"`:                           {4},
	`/hunter\d\d/`:                     {2},
	`NOT "hunter2"`:                    {1, 2, 3, 4, 5},
	`("hunter2" AND "level":"error")`:  {0},
	`("posted" OR "ip":*)`:             {1, 2},
	`"message":"hunter2"`:              {0},
	`"host":="web-17"`:                 {1},
	`"host":"web-"*"7"`:                {1},
	`"host"=="DB-1"`:                   {4},
	`"tags":="eu"`:                     {3},
	`"version":="2.10"`:                {3},
	`"version":2.10`:                   {3, 4},
	`"version":"2.10"`:                 {3},
	`"status":>=500`:                   {2},
	`"took":>500ms`:                    {2},
	`* | json | where "card":="4111"`:  {3},
	`* | logfmt | where "user":="ann"`: {3},
	`pattern("form posted")`:           {1},
	`* | extract /took (?P<n>\d+)/ | where "n":>700`: {2},
}

func taken(match func(*line.Record) bool) (indexes []int) {
	for i := range samples {
		if match(&samples[i]) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// A failure here means that deletes which are already stored would take other lines. See firstLanguage.
func TestAStoredRuleKeepsItsMeaning(t *testing.T) {
	for text, want := range storedRules {
		q, _, err := parseStored(append([]byte{1, byte(len(text)), 0, 0, 0}, text...))
		if err != nil {
			t.Errorf("%s: %v", text, err)
		} else if got := taken(Filter{q}.Plan().Match); !slices.Equal(got, want) {
			t.Errorf("%s takes %v, want %v", text, got, want)
		}
	}
}

func TestARuleThatMayNotHaveReadArraysSparesWhatEitherReadingSpares(t *testing.T) {
	inArray, plain := record("", "request", `[{"body":"user=ann"}]`), record("", "request.body", "user=ann")
	for _, c := range []struct {
		text          string
		readsElements bool
		want          [2]bool
	}{
		{"* | logfmt request.body | where user:=ann", false, [2]bool{false, true}},
		{"* | logfmt request.body | where user:=ann", true, [2]bool{true, true}},
		{`* | extract /=(?P<user>\w+)/ from request.body | where user:=ann`, false, [2]bool{false, true}},
		{"* | logfmt request.body | where NOT user:=ann", false, [2]bool{false, false}},
		{"request.body:ann", false, [2]bool{true, true}},
	} {
		stored, err := New(Rule{Scope: Scope{To: 20}, Filter: Filter{syntax.MustParse(c.text)}, ReadsElements: c.readsElements}, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := [2]bool{stored.Rule().Takes(&inArray), stored.Rule().Takes(&plain)}; got != c.want {
			t.Errorf("%+v takes %v", c, got)
		}
	}
}

func TestARuleTakesWhatItsSearchFinds(t *testing.T) {
	terms := []string{
		"hunter2", "*hunter*", "user", "-hunter2", "host=web-17", "host:web-*", "version:2.10", `version:"2.10"`, "version=2.1", "took>500ms", "status:500..599",
		"ip:10.0.0.0/8", "user=ann", "level:error", `/form\.h/`, "tags:prod", "NOT (user_id OR posted)", "*",
	}
	for _, a := range terms {
		for _, b := range terms {
			for _, form := range []string{"%s %s", "%s OR %s", "%s | logfmt | where %s"} {
				typed := Filter{syntax.MustParse(fmt.Sprintf(form, a, b))}
				encoded, _ := typed.Plan().Encode()
				search, err := encoded.Decode()
				if err != nil {
					t.Fatal(err)
				}
				got, found := taken(newRecord(t, typed.Query.Source, nil).Rule().Takes), taken(search.Match)
				if want := taken(typed.Plan().Match); !slices.Equal(got, want) || !slices.Equal(found, want) {
					t.Errorf("%s matches %v. Its stored rule takes %v, and the nodes find %v", typed.Query.Source, want, got, found)
				}
			}
		}
	}
}

// storedWithRule is a record of version 2, of "hunter2" under testKeys, which every later release must read.
const storedWithRule = "534c444c0264000000000000000a0000000000000014000000000000009c029e97d24fd046c273793f3ae697c7bc066e3738ef528151547d52fdd947b821ce3f" +
	"863fb46d5473aef2712677a21016d8ac6b4096f85bfdf54e2a20b97c41bbc19d20a45df5615d44057d1ec2a1deedc44399b2d4b651dd8ef8d70accaba05f1d28" +
	"0908afb1d8351e2b206fcac68a4ba86df28f85b9f40b1abb372771610b954f10a7c4ff0285c6085b1e58f704b79ae93b13319f900e5a65c6c9003da66a08a2d1" +
	"f83b4e854f4dd33626523d521119b164f4da087aab46b4d2899c5646eebbffb4ac510e2af532c16c62071c8f38154390016d19594048a44803ca7b5f775ed80d" +
	"e69543ef19986cfcf95ef254c2f5e2fa83936835095221bddd37c365675b439280dfeeaf59eecc2e0f6c1c3b4553aaf37d31049057b5d1cd97236d0200000000" +
	"000000000000000000000000000000000000000b00000000000000010700"

func TestAStoredRecordOfVersion2Opens(t *testing.T) {
	data, _ := hex.DecodeString(storedWithRule)
	r, err := Decode(data)
	if err == nil {
		r, err = r.Unlock(Keys{{2}, {1}})
	}
	if err != nil {
		t.Fatal(err)
	}
	if r.Scope() != testScope || r.Lines() != 1 || !slices.Equal(taken(r.Rule().Takes), []int{0, 1}) {
		t.Errorf("got %+v", r)
	}
}

func TestOnlyTheKeyGivesAQueryAway(t *testing.T) {
	made := newRecord(t, "hunter2", testKeys, key(2, 7, 11))
	for _, r := range []*Record{made, newRecord(t, "hunter2", nil, key(2, 7, 11)), newRecord(t, "a-far-longer-password", testKeys, key(2, 7, 11))} {
		if bytes.Contains(r.Bytes(), []byte("hunter2")) || len(r.Bytes()) != len(made.Bytes()) {
			t.Errorf("%q shows the query, or its length", r.Bytes())
		}
	}
	widened := bytes.Clone(made.Bytes())
	widened[len(magic)+1]++
	for name, try := range map[string]struct {
		data []byte
		keys Keys
	}{"no key": {made.Bytes(), nil}, "another key": {made.Bytes(), Keys{{2}}}, "another scope": {widened, testKeys}} {
		r, err := Decode(try.data)
		if err == nil {
			_, err = r.Unlock(try.keys)
		}
		if !errors.Is(err, ErrNoKey) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	forgotten, err := made.WithoutQuery()
	if err != nil || forgotten.HasQuery() || forgotten.Scope() != testScope || !slices.Equal(Set{forgotten}.Indexes(line.BatchID{2}), []uint32{7}) {
		t.Errorf("without its query it is %+v, %v", forgotten, err)
	}
}

func TestARuleInALaterLanguageIsRefused(t *testing.T) {
	if _, _, err := parseStored([]byte{sentLevelsLanguage + 1, 1, 0, 0, 0, '*'}); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyANewRuleSeesTheLevelThatAStageUnpacked(t *testing.T) {
	t.Parallel()
	critical := record("", "payload", `{"level":"critical"}`)
	for _, isNew := range []bool{false, true} {
		q := syntax.MustParse("* | json payload | where level_original:critical")
		if isNew {
			q.KeepSentLevels()
		}
		stored, err := New(Rule{Scope: Scope{To: 20}, Filter: Filter{q}, ReadsElements: true}, nil, nil)
		if err != nil || stored.Rule().Takes(&critical) != isNew {
			t.Errorf("new: %v, error: %v", isNew, err)
		}
	}
}
