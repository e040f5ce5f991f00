package deletion

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A restore brings batches from before every delete, and so meets tens of thousands of rules.
// An open volume therefore lists a word that each of its rules needs, and a batch passes over the rules whose words it lacks.
// Lists of values have no words, so a line is looked up once in the union of a field's lists.

// ruleIndex has the records within a volume that have rules, at any depth.
type ruleIndex struct {
	// byWord has a record under each of its rule's NeededWords.
	byWord map[query.Word][]*Record
	// all has every one that has a query, and wordless those that need no word.
	all, wordless Set
	// lists has those that have values, by their field.
	lists []fieldLists
}

// fieldLists is some rules that have values of one field.
type fieldLists struct {
	union *query.Node
	rules []*Rule
}

func (l fieldLists) takes(b *line.Batch, record *line.Record) bool {
	return l.union.Match(record) && slices.ContainsFunc(l.rules, func(rule *Rule) bool { return rule.Reaches(b) && rule.Takes(record) })
}

func hasValues(r *Record) bool { return r.rule.Values() > 0 }

func listsIn(s Set) (lists []fieldLists) {
	leaves, rules := map[string][]*query.Node{}, map[string][]*Rule{}
	for _, r := range s {
		if leaf := r.rule.Query.Filter; hasValues(r) {
			leaves[leaf.Field], rules[leaf.Field] = append(leaves[leaf.Field], leaf), append(rules[leaf.Field], r.rule)
		}
	}
	for field := range leaves {
		lists = append(lists, fieldLists{query.UnionOfIn(leaves[field]), rules[field]})
	}
	return lists
}

func (r *Record) ruleIndex() (*ruleIndex, error) {
	if _, err := r.Members(); err != nil { // It keeps the volume open.
		return nil, err
	}
	if index := r.volume.open.rules.Load(); index != nil {
		return index, nil
	}
	all, err := Set{r}.Open((*Record).HasQuery)
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, (*Record).Locked)
	index := &ruleIndex{byWord: map[query.Word][]*Record{}, lists: listsIn(all)}
	index.all = slices.DeleteFunc(all, hasValues)
	for _, each := range index.all {
		words := each.rule.Search.Filter.NeededWords()
		if words == nil {
			index.wordless = append(index.wordless, each)
		}
		for _, word := range words {
			index.byWord[word] = append(index.byWord[word], each)
		}
	}
	r.volume.open.rules.Store(index)
	if _, err := r.Members(); err != nil { // If it has closed meanwhile, this sees to it that the index goes too.
		return nil, err
	}
	return index, nil
}

// likely returns the records whose rules may take some of the lines that have these words. One may come twice.
func (index *ruleIndex) likely(words query.Words) Set {
	if words == nil {
		return index.all
	}
	likely := slices.Clone(index.wordless)
	if len(words) < len(index.byWord) {
		for word := range words {
			likely = append(likely, index.byWord[word]...)
		}
		return likely
	}
	for word, records := range index.byWord {
		if words[word] {
			likely = append(likely, records...)
		}
	}
	return likely
}

// rulesFor returns the rules, and the volumes' lists, that may take some of a batch's records.
func (s Set) rulesFor(b *line.Batch, records []line.Record) (rules []*Rule, lists []fieldLists, err error) {
	var words query.Words
	listed := false
	for _, r := range s {
		candidates := Set{r}
		if r.volume != nil && !r.applied && r.volume.hasQueries && r.scope.Covers(b) {
			index, err := r.ruleIndex()
			if err != nil {
				return nil, nil, err
			}
			if !listed && len(index.byWord) > 0 {
				words, listed = query.WordsOf(records), true
			}
			candidates, lists = index.likely(words), append(lists, index.lists...)
		}
		for _, each := range candidates {
			if each.rule != nil && each.rule.Reaches(b) {
				rules = append(rules, each.rule)
			}
		}
	}
	return rules, lists, nil
}
