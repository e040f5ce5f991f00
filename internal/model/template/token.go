package template

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// The kinds of ASCII character. A joiner is part of a word if that goes on after it, as in web-17 or ledger_entries.
const (
	digit = 1 << iota
	hexLetter
	otherLetter
	joiner
	inWord = digit | hexLetter | otherLetter
)

var classes = func() (table [256]uint8) {
	for c := range byte(utf8.RuneSelf) {
		switch lower := c | 0x20; {
		case '0' <= c && c <= '9':
			table[c] = digit
		case 'a' <= lower && lower <= 'f':
			table[c] = hexLetter
		case 'a' <= lower && lower <= 'z':
			table[c] = otherLetter
		case strings.IndexByte("-_.@+%$~", c) >= 0:
			table[c] = joiner
		}
	}
	return table
}()

// Letters from firstApart on never join ASCII in one word, since many of their scripts put no space around a number.
const firstApart = 0x2e80

// letterLen returns the size of the letter or mark at the start of s, if that is not ASCII, and whether it stands apart from ASCII.
func letterLen(s string) (size int, apart bool) {
	if s == "" || s[0] < utf8.RuneSelf {
		return 0, false
	}
	return wideLetterLen(s)
}

func wideLetterLen(s string) (size int, apart bool) {
	r, size := utf8.DecodeRuneInString(s)
	if !unicode.IsLetter(r) && !unicode.IsMark(r) {
		return 0, false
	}
	return size, r >= firstApart
}

// wordLen returns the size of the word at the start of s, and whether it has a digit or a part that is all hexadecimal.
func wordLen(s string) (size int, isID bool) {
	for letter, apart := letterLen(s); apart; letter, apart = letterLen(s[size:]) {
		size += letter
	}
	if size > 0 {
		return size, false
	}
	const maxJoiners = 2
	for at := 0; ; {
		start, class := at, uint8(0)
		for ; at < len(s) && classes[s[at]]&inWord != 0; at++ {
			class |= classes[s[at]]
		}
		isID = isID || isIDPart(class, s[start:at])
		letter, apart := letterLen(s[at:])
		if !apart {
			at += letter
		}
		if at == start {
			return size, isID
		}
		for size = at; at < len(s) && at < size+maxJoiners && classes[s[at]] == joiner; {
			at++
		}
	}
}

// isIDPart reports whether a run of ASCII letters and digits, of these kinds, makes its word an ID.
func isIDPart(class uint8, part string) bool {
	return class&digit != 0 || class == hexLetter && len(part) >= minHexLetters && !isHexWord(part)
}

func markerLen(s string) int {
	for _, marker := range [...]string{Variable, AnyWord, Rest, FailureWord, FailureRest} {
		if strings.HasPrefix(s, marker) {
			return len(marker)
		}
	}
	return 0
}

// cutToken splits off the first token of a template or a pattern, which is not
// empty. A token is a marker, a word, or all the characters up to the next of those.
func cutToken(s string) (token, rest string) {
	if s[0] == ' ' && len(s) > 1 && classes[s[1]]&inWord != 0 { // as half of all tokens are
		return s[:1], s[1:]
	}
	size := leadingLen(s)
	if size > 0 {
		return s[:size], s[size:]
	}
	for size < len(s) && leadingLen(s[size:]) == 0 {
		_, one := utf8.DecodeRuneInString(s[size:])
		size += one
	}
	return s[:size], s[size:]
}

// leadingLen returns the size of the marker or word at the start of s, or 0.
func leadingLen(s string) int {
	switch c := s[0]; {
	case c == '<':
		return markerLen(s)
	case c < utf8.RuneSelf && classes[c]&inWord == 0:
		return 0
	}
	size, _ := wordLen(s)
	return size
}

func tokensOf(s string) (tokens []string) {
	tokens = make([]string, 0, len(s)/3+1)
	for s != "" {
		var token string
		token, s = cutToken(s)
		tokens = append(tokens, token)
	}
	return tokens
}

// isWord reports whether a token is a word, and not a marker.
func isWord(token string) bool {
	letter, _ := letterLen(token)
	return letter > 0 || classes[token[0]]&inWord != 0
}

// fitsAnyWord reports whether AnyWord can stand for a token.
func fitsAnyWord(token string) bool {
	return token == Variable || token == AnyWord || token == FailureWord || isWord(token)
}

// fitsMarker reports whether a marker for one word can stand for a token.
func fitsMarker(marker, token string) bool {
	return (marker == AnyWord || marker == FailureWord && tellsOfFailure(token)) && fitsAnyWord(token)
}

func isRest(token string) bool { return token == Rest || token == FailureRest }

// Match reports whether a pattern stands for a template.
func Match(pattern, template string) bool {
	for pattern != "" && template != "" {
		var want, got string
		want, pattern = cutToken(pattern)
		if isRest(want) {
			return pattern == "" && (want == Rest || tellsOfFailure(template))
		}
		got, template = cutToken(template)
		if want != got && !fitsMarker(want, got) {
			return false
		}
	}
	return pattern == template
}

// LongestWord returns the longest ASCII word that stands between spaces, or at an end, in a pattern. Every message of the pattern has that word.
func LongestWord(pattern string) (longest string) {
	for word := range strings.SplitSeq(pattern, " ") {
		isLetters := !strings.ContainsFunc(word, func(r rune) bool { return r >= utf8.RuneSelf || classes[r]&inWord == 0 })
		if isLetters && len(word) > len(longest) {
			longest = word
		}
	}
	return longest
}
