package settings

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
)

const twoRemotes = `clusters:
  self: eu
  remotes:
    ap: {urls: ["http://127.0.0.1:7580"]}
    us: {urls: ["https://us-g0:7480", "https://us-g1:7480"], token_file: us.token, ca_file: us.pem}
datasets: {audit: {}, pay: {}}
roles:
  on-call: {read: [default], clusters: [us]}
  auditor: {read: [audit], clusters: [ap, eu]}
  payer: {read: [pay]}
`

func appliedTo(s Set, text string) (Set, error) {
	f, err := ParseFile(text)
	if err != nil {
		return s, err
	}
	return f.Apply(s, s.Latest().At+1)
}

func withTwoRemotes(t *testing.T) Set {
	s, err := appliedTo(Set{}, twoRemotes)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestRemotesPrintAsTheyWereGiven(t *testing.T) {
	s := withTwoRemotes(t)
	again, err := appliedTo(Set{}, Print(s))
	if err != nil || len(Diff(s, again)) > 0 || again.Clusters().Remotes["us"].TokenFile != "us.token" || !again.NamesClusters() {
		t.Errorf("%v, %v from:\n%s", err, Diff(s, again), Print(s))
	}
}

func TestAMistakeInARemoteNamesItsLine(t *testing.T) {
	for remote, want := range map[string]string{
		`us: {urls: []}`:                                       "needs the urls",
		`us: {url: ["https://g"]}`:                             `unknown key "url"`,
		`us: {urls: "https://g"}`:                              "must be a list",
		`us:`:                                                  "has no value",
		`us: {urls: ["g:7480"]}`:                               "each URL must be like",
		`us: {urls: ["https://me:secret@g"]}`:                  "no password",
		`us: {urls: ["https://g?a"]}`:                          "each URL must be like",
		`us: {urls: ["http://g"], token_file: t}`:              "must start with https://",
		`us: {urls: ["https://AP/"]}`:                          "already listed for ap",
		`us: {urls: ["https://g"], token_file: ../member/key}`: "not the plain name",
		`us: {urls: ["https://g"], token_file: /etc/key}`:      "not the plain name",
		`us: {urls: ["https://g"], ca_file: ".."}`:             "not the plain name",
		`eu: {urls: ["https://g"]}`:                            "own name",
		`"u,s": {urls: ["https://g"]}`:                         "a cluster's name is",
		`ap: {urls: ["https://g"]}`:                            "already defined",
	} {
		_, err := appliedTo(Set{}, "clusters:\n  self: eu\n  remotes:\n    ap: {urls: ['https://ap']}\n    "+remote)
		if err == nil || !strings.HasPrefix(err.Error(), "line 5: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, and not %q", remote, err, want)
		}
	}
}

func TestWhatNamesAClusterMustBeAbleToReadIt(t *testing.T) {
	s := withTwoRemotes(t)
	for text, want := range map[string]string{
		"clusters: {remotes: {us: {urls: ['http://g']}}}":                               "needs self",
		"clusters: {self: eu}":                                                          "so the file must change roles too",
		"roles: {a: {read: [default], clusters: [mars]}}":                               `unknown cluster "mars"`,
		"roles: {ingest: {clusters: [us]}}":                                             "takes no clusters",
		"alerts: [{name: A, query: x, cluster: us}]":                                    "the role search may not read",
		"alerts: [{name: A, query: x, role: admin, cluster: mars}]":                     `no cluster "mars"`,
		"alerts: [{name: A, query: x, role: on-call, cluster: 'eu,us'}]":                "",
		"alerts: [{name: A, query: x, role: payer, cluster: '*'}]":                      "",
		"roles: {search: {clusters: [us]}}\nalerts: [{name: A, query: x, cluster: us}]": "",
	} {
		if _, err := appliedTo(s, text); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, and not %q", text, err, want)
		}
	}
	if _, err := SaveSearch(s, api.SavedSearch{Role: "on-call", Name: "a", Cluster: "ap"}, ""); err == nil {
		t.Error("a role has saved a search that it cannot open")
	}
}

func TestATeamsRuleDoesNotKeepARemoteForItsRole(t *testing.T) {
	rule := Alert{Name: "A", Query: "x", Role: "on-call", Cluster: "us"}
	s, err := withTwoRemotes(t).ChangeAlert(9, AlertChange{Action: AddAlert, Rule: rule}, true)
	if err == nil {
		s, err = appliedTo(s, "roles: {on-call: {read: [default]}}")
	}
	if err != nil || AccessOf(s, "on-call").MayAsk("us") || s.CheckAlert(rule) == nil {
		t.Errorf("%v, with the access %+v", err, AccessOf(s, "on-call"))
	}
}

func TestTwoRolesAllowNothingThatNeitherDoes(t *testing.T) {
	access := AccessOf(withTwoRemotes(t), "on-call", "auditor", "payer")
	if us, ap := access.At("us").Read, access.At("ap").Read; !slices.Equal(us, []string{"default"}) || !slices.Equal(ap, []string{"audit"}) {
		t.Errorf("they read %v in us, and %v in ap", us, ap)
	}
}

func TestChoosingClusters(t *testing.T) {
	s := withTwoRemotes(t)
	for _, c := range []struct{ role, asked, want string }{
		{"admin", "", "eu"}, {"admin", "*", "ap eu us"}, {"admin", "us, ap,us", "ap us"}, {"admin", "mars", "unknown"},
		{"on-call", "*", "eu us"}, {"on-call", "us", "us"}, {"on-call", "ap", "denied"}, {"on-call", "mars", "denied"},
		{"payer", "*", "eu"}, {"search", "eu,us", "denied"},
	} {
		chosen, err := s.Clusters().Choose(AccessOf(s, c.role), c.asked)
		got := strings.Join(chosen, " ")
		if errors.Is(err, ErrClusterDenied) {
			got = "denied"
		} else if err != nil {
			got = "unknown"
		}
		if got != c.want {
			t.Errorf("%+v gives %s (%v)", c, got, err)
		}
	}
}
