package pushed

import "github.com/shardlight/shardlight/internal/base/scan"

// member is a key of a JSON object and its value, both decoded. The value is spelled from start up to end in the text.
type member struct {
	key, value string
	start, end int
}

// eachMember visits the members, at any depth, that are neither objects nor null. It reports whether the text is one object, and visit accepted them all.
func eachMember(text string, arena *scan.Arena, visit func(member) bool) bool {
	j := scan.NewJSON(text, arena)
	walkObject(&j, len(text), 1, visit)
	return j.Done()
}

func walkObject(j *scan.JSON, textBytes, depth int, visit func(member) bool) {
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		m := member{key: j.Key()}
		first := j.Peek()
		from, _ := j.Rest()
		switch {
		case depth > maxDepth:
			j.Fail()
		case first == '{':
			walkObject(j, textBytes, depth+1, visit)
			continue
		case first == '"':
			m.value = j.String()
		default:
			m.value = j.Raw()
		}
		rest, sound := j.Rest()
		m.start, m.end = textBytes-len(from), textBytes-len(rest)
		if sound && first != 'n' && !visit(m) {
			j.Fail()
		}
	}
}
