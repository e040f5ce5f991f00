package lex

import (
	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// Plain is query.Plain, but passes over most text many bytes at a time.
func Plain(v string) bool {
	if MayBeArray(v) {
		return query.Plain(v)
	}
	for at := IndexOdd(v, 0); at < len(v); at = IndexOdd(v, at+1) {
		if !plainAt(v, at) {
			return false
		}
	}
	return true
}

// SpellsItsWords reports whether nothing but written-out escapes can keep v from being plain.
// Each of its query.IndexWords is then a piece of its text, but for the case of letters.
func SpellsItsWords(v string) bool {
	return !MayBeArray(v) && find.BareASCII(intern.Bytes(v)) == len(v)
}

// HasAllItsWords reports whether each of v's query.IndexWords is a piece of its text, but for the case of letters.
// Unlike SpellsItsWords, it accepts an array that escapes nothing but quotes.
func HasAllItsWords(v string) bool {
	if find.BareASCII(intern.Bytes(v)) < len(v) {
		return false
	}
	if !MayBeArray(v) {
		return true
	}
	var others byte
	for i := 1; i < len(v); i++ {
		others |= isBackslash[v[i-1]] & (v[i] ^ '"')
	}
	return others == 0
}

var isBackslash = [256]byte{'\\': 0xff}

// MayBeArray reports whether v is in square brackets.
func MayBeArray(v string) bool { return len(v) > 0 && v[0] == '[' && v[len(v)-1] == ']' }

// plainAt reports whether an odd byte leaves v plain.
func plainAt(v string, at int) bool {
	if v[at] == '\\' && at+1 < len(v) && (v[at+1] == '"' || v[at+1] == '/') { // as most are, in quoted JSON
		return true
	}
	const longestEscapeAndLetter = len("#012a")
	return query.Plain(v[at:min(at+longestEscapeAndLetter, len(v))])
}

// oddBytes holds the bytes that may keep a value from being plain.
var oddBytes = func() (set [256]bool) {
	for c := range set {
		set[c] = c >= 0x80 || c == 0x1b || c == '%' || c == '#' || c == '\\'
	}
	return set
}()

// IndexOdd returns the index, from at on, of the first byte that may keep a value from being plain, or len(text).
func IndexOdd(text string, at int) int {
	at = skipEven(text, at)
	for at < len(text) && !oddBytes[text[at]] {
		at++
	}
	return at
}

// StartsEscape reports whether a written-out escape may start with c.
func StartsEscape(c byte) bool { return c == '%' || c == '#' || c == '\\' }
