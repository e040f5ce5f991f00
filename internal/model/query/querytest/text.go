package querytest

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

var (
	terminalEscape = regexp.MustCompile("\x1b\\[[0-?]{0,64}[@-~]")
	writtenEscape  = regexp.MustCompile(`^(%[0-9a-f]{2}|#[0-7]{3}|\\[ntr])$`)
	selector       = regexp.MustCompile(`[\x{fe00}-\x{fe0f}\x{e0100}-\x{e01ef}]`)
	dottedI        = regexp.MustCompile(`i\x{307}+`)
	isMark         = regexp.MustCompile(`^[\pM\x{1160}-\x{11ff}\x{d7b0}-\x{d7ff}]`)
	isLetter       = regexp.MustCompile(`^[\pL\p{Nd}]`)
	isSharedSign   = regexp.MustCompile(`^[ーｰﾞﾟ〆〱-〵〼]`)
	unspaced       = strings.Fields(`Han Hiragana Katakana Bopomofo Hangul Yi Tangut Nushu Thai Lao Khmer Myanmar Tibetan
		Tai_Le New_Tai_Lue Tai_Tham Tai_Viet Ahom Balinese Javanese Buginese`)
)

func quote(s string) string { return "$" + strconv.Quote(s) }

func isWildcard(piece string) bool { return piece == "*" || piece == "?" }

func canonical(s string) string {
	if !utf8.ValidString(s) {
		return s
	}
	return norm.NFD.String(s)
}

// fold changes each stretch of valid UTF-8, and keeps the bytes between them.
func fold(s string) string {
	s = terminalEscape.ReplaceAllString(s, "")
	var folded strings.Builder
	stretch := ""
	flush := func() {
		stretch = strings.ToLower(strings.ToUpper(norm.NFD.String(stretch)))
		folded.WriteString(dottedI.ReplaceAllString(selector.ReplaceAllString(stretch, ""), "i"))
		stretch = ""
	}
	for _, c := range strings.Split(s, "") {
		if utf8.ValidString(c) {
			stretch += c
		} else {
			flush()
			folded.WriteString(c)
		}
	}
	flush()
	return folded.String()
}

// characters folds s, and splits it into code points with their marks.
func characters(s string) []string {
	var list []string
	for _, c := range strings.Split(fold(s), "") {
		if len(list) > 0 && len(c) > 1 && isMark.MatchString(c) {
			list[len(list)-1] += c
		} else {
			list = append(list, c)
		}
	}
	return list
}

func isWordAlone(c string) bool {
	r, _ := utf8.DecodeRuneInString(c)
	inScript := slices.ContainsFunc(unspaced, func(script string) bool { return unicode.Is(unicode.Scripts[script], r) })
	return (inScript || isSharedSign.MatchString(c)) && !isMark.MatchString(c)
}

func joins(c string) bool {
	return isLetter.MatchString(c) && !isWordAlone(c) && !isMark.MatchString(c)
}

func matchText(pieces []string, v string, whole bool) bool {
	value := characters(v)
	if len(pieces) == 1 && !isWildcard(pieces[0]) && fold(pieces[0]) == "" {
		return len(value) == 0
	}
	mayEnd := func(at int) bool {
		return at == len(value) || !whole && (at == 0 || !joins(value[at-1]) || !joins(value[at]))
	}
	mayStart := func(at int) bool {
		for from := max(0, at-4); from < at && !whole; from++ {
			if writtenEscape.MatchString(strings.Join(value[from:at], "")) {
				return true
			}
		}
		return at == 0 || !whole && mayEnd(at)
	}
	texts := make([][]string, len(pieces))
	for i, p := range pieces {
		texts[i] = characters(p)
	}
	var fits func(piece, at int) bool
	fits = func(piece, at int) bool {
		switch {
		case piece == len(pieces):
			return mayEnd(at)
		case pieces[piece] == "*":
			return fits(piece+1, at) || at < len(value) && fits(piece, at+1)
		case pieces[piece] == "?":
			return at < len(value) && (value[at] == "?" || joins(value[at]) || isWordAlone(value[at])) && fits(piece+1, at+1)
		}
		end := at + len(texts[piece])
		return end <= len(value) && slices.Equal(value[at:end], texts[piece]) && fits(piece+1, end)
	}
	if pieces[0] == "*" {
		return fits(0, 0)
	}
	for at := range len(value) + 1 {
		if fits(0, at) && mayStart(at) {
			return true
		}
	}
	return false
}
