package syntax

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// startsQuote reports whether s starts with quotes that must be closed.
func startsQuote(s string) bool {
	return strings.HasPrefix(s, `"`) || strings.HasPrefix(s, `$"`) || strings.HasPrefix(s, "“") || strings.HasPrefix(s, "„")
}

// cutSingleQuoted reads text in single quotes or backquotes, which has no escapes.
// The closing quote must end the term, so that an apostrophe is only text.
func (p *parser) cutSingleQuoted(s string) (text, rest string, ok bool) {
	opener, start := utf8.DecodeRuneInString(s)
	closer := opener
	if opener == '‘' {
		closer = '’'
	} else if opener != '\'' && opener != '`' {
		return "", s, false
	}
	for i, r := range s[start:] {
		if r != closer {
			continue
		}
		rest = s[start+i+utf8.RuneLen(r):]
		if endsTerm(strings.TrimPrefix(rest, "*")) {
			return s[start : start+i], rest, true
		}
	}
	p.scanned += len(s)
	return "", s, false
}

// takeQuoted takes text in double quotes. Inside them \" is a quote and \\ a
// backslash. Any other backslash stands for itself, as in "C:\temp\new".
func (p *parser) takeQuoted() (string, error) {
	if p.rest()[0] == '$' {
		return p.takeEscaped()
	}
	if p.rest()[0] != '"' {
		return p.takeCurlyQuoted()
	}
	var text strings.Builder
	for i := p.at + 1; i < len(p.src); i++ {
		if p.src[i] == '"' {
			p.at = i + 1
			return text.String(), nil
		}
		if strings.HasPrefix(p.src[i:], `\"`) || strings.HasPrefix(p.src[i:], `\\`) {
			i++
		}
		text.WriteByte(p.src[i])
	}
	return "", p.errorAt(p.at, "this quote is never closed")
}

// takeCurlyQuoted takes text in the quotes that chat programs and editors put in. It has no escapes.
func (p *parser) takeCurlyQuoted() (string, error) {
	inside := p.rest()[len("“"):]
	end := strings.IndexAny(inside, "”“")
	if end < 0 {
		return "", p.errorAt(p.at, "this quote is never closed")
	}
	p.at += len("“") + end + len("”")
	return inside[:end], nil
}

// takeEscaped takes $"...", in which a backslash starts an escape as it does in Go.
func (p *parser) takeEscaped() (string, error) {
	var text []byte
	for rest := p.rest()[len(`$"`):]; rest != ""; {
		if rest[0] == '"' {
			p.at = len(p.src) - len(rest) + 1
			return string(text), nil
		}
		r, isRune, after, err := strconv.UnquoteChar(rest, '"')
		switch {
		case err != nil:
			return "", p.errorAt(len(p.src)-len(rest), `inside $"...", a backslash must start an escape such as \n, \xff, \u00e9, \" or \\`)
		case isRune:
			text = utf8.AppendRune(text, r)
		default:
			text = append(text, byte(r))
		}
		rest = after
	}
	return "", p.errorAt(p.at, "this quote is never closed")
}
