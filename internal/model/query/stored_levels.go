package query

import (
	"strings"

	"github.com/shardlight/shardlight/api"
)

// A gateway sends the nodes a query that names a level's stored word beside the one that was typed. The
// parser gives no spelling a new meaning, so nodes of any release answer alike.

// WithStoredLevels returns the query to send, and the LevelHints that still apply to it.
// usualLevel is as for LevelHints.
func (q *Query) WithStoredLevels(usualLevel func(string) string) (string, []api.Hint) {
	w := levelWidener{usualLevel: usualLevel, served: map[string]bool{}}
	w.widen(q.Root)
	for _, s := range q.Stages {
		if s.Op == Where {
			w.widen(s.Filter)
		}
	}
	if len(w.served) > 0 {
		source := strings.TrimSpace(q.spellSteps(w.widen) + " " + q.statsText())
		if _, err := Parse(source); err == nil { // It may have passed a limit.
			return source, q.levelHints(usualLevel, w.served)
		}
	}
	return q.Source, q.LevelHints(usualLevel)
}

type levelWidener struct {
	usualLevel func(string) string
	// served has each word that was widened, in lower case, and says whether it then finds all lines that were sent with it.
	served map[string]bool
}

// widen returns a copy of n, fit only to be spelled, in which a filter on a level also tests what ingest made of that.
func (w *levelWidener) widen(n *Node) *Node {
	if !n.IsLeaf() {
		wide := &Node{Op: n.Op}
		for _, child := range n.Children {
			wide.Children = append(wide.Children, w.widen(child))
		}
		return wide
	}
	if n.Field != "level" {
		return n
	}
	word := strings.ToLower(n.wholeWord())
	usual := usualOf(word, w.usualLevel)
	if usual == "" || usual == word {
		return n
	}
	// warning, wrn and W are the word warn. critical and notice are other words, whose lines are only some of fatal's and info's.
	field, value := "level_original", word
	w.served[word] = usual[0] == word[0]
	if w.served[word] {
		field, value = "level", usual
	}
	return &Node{Op: Or, Children: []*Node{n, newPattern(field, []piece{{text: value}}, true)}}
}

// wholeWord returns the value of name:value or name=value, if it has no wildcard.
func (n *Node) wholeWord() string {
	switch {
	case n.Op == Text:
		return n.Value
	case n.Op == Pattern && len(n.pattern.pieces) == 1:
		return n.pattern.pieces[0].text
	}
	return ""
}
