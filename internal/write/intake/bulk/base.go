package bulk

import (
	"errors"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// decodeAsBase adds the records that the base rules find, which take the line after an action for its document whatever it is,
// and an action with further members for part of the last document. It leaves the reply as the last other Decode made it.
func (r *Request) decodeAsBase(b *normal.Builder, body string) error {
	var current action
	r.anonymous = false
	begun, wantDocument := false, false
	tookAction := false // the last line, which was stored, is an action by the present rules
	for rest := body; !b.Stopped(); {
		var text string
		var afterBlank bool
		text, rest, afterBlank = normal.NextLine(rest)
		if text == "" {
			if wantDocument && afterBlank {
				b.Regroup() // an empty line would be skipped
			}
			break
		}
		next, isAction := parseAction(text, r.Index, &b.Arena)
		switch {
		case wantDocument:
			r.anonymous = r.anonymous || current.id == ""
			wantDocument, tookAction = false, startsNextItem(text, rest, afterBlank, &b.Arena)
		case isAction && !next.extended:
			if tookAction {
				b.Regroup() // this may be a document, and would be skipped
			}
			current, begun, wantDocument, tookAction = next, true, next.verb != remove, false
			continue
		case !begun:
			return errors.New("the base rules find no action in the first line")
		default:
			tookAction = isAction
		}
		AddDocument(b, text, current.index, current.id)
	}
	return nil
}
