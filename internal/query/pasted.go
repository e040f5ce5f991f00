package query

import (
	"net"
	"net/netip"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file tells syntax from pasted text that happens to look like it.

// takeFieldName takes `name:` or `"name":` if a value follows directly, and
// otherwise returns "" and takes nothing.
func (p *parser) takeFieldName() (string, error) {
	start := p.at
	if p.rest()[0] == '"' {
		name, err := p.takeQuoted()
		if err != nil || !p.take(":") {
			p.at = start
			return "", err
		}
		if name == "" {
			return "", p.errorAt(start, "a field's name cannot be empty")
		}
		if p.skipSpace(); endsTerm(p.rest()) {
			return "", p.errorAt(p.at, "expected a value for the field %q", name)
		}
		return name, nil
	}
	word := p.rest()
	if i := strings.IndexFunc(word, unicode.IsSpace); i >= 0 {
		word = word[:i]
	}
	name, value, _ := strings.Cut(word, ":")
	if endsTerm(value) || !isFieldName(name) || isPasted(name, value) {
		return "", nil
	}
	p.at += len(name) + len(":")
	return name, nil
}

// isFieldName reports whether s can name a field without quotes. It cannot
// start with a digit, which keeps 12:30:01 and 10.0.0.1:8080 text.
func isFieldName(s string) bool {
	first, _ := utf8.DecodeRuneInString(s)
	if !unicode.IsLetter(first) && first != '_' && first != '@' {
		return false
	}
	return !strings.ContainsFunc(s[utf8.RuneLen(first):], func(r rune) bool {
		return classOf(r) == separator && r != '_' && r != '.' && r != '-'
	})
}

// isPasted reports whether name:value is one piece of text.
func isPasted(name, value string) bool {
	switch {
	case strings.HasPrefix(value, "//"): // https://example.com
		return true
	case name == "mailto" || name == "urn" || name == "jdbc":
		return true
	case len(name) == 1 && value[0] == '\\': // C:\Users
		return true
	case value[0] == ':' && !strings.HasPrefix(value, "::"): // std::vector, but not ip:::1
		return true
	}
	// An IPv6 or hardware address, or the start of one, perhaps with a suffix.
	address := name + ":" + value
	if i := strings.IndexAny(address, "/%,;)]*"); i >= 0 {
		address = address[:i]
	}
	if _, err := net.ParseMAC(address); err == nil {
		return true
	}
	address = strings.TrimRight(address, ".")
	if _, err := netip.ParseAddr(address); err == nil {
		return true
	}
	_, err := netip.ParseAddr(strings.TrimSuffix(address, ":") + "::")
	return err == nil && len(name) == 4 && strings.Contains(value, ":")
}

// cutExpression returns what is between the slashes if s starts with an
// expression. The first slash that is neither escaped nor in a character class
// must end the term, so /api/orders and /api/orders/ are text.
func cutExpression(s string) (expr string, ok bool) {
	if !strings.HasPrefix(s, "/") {
		return "", false
	}
	for i := 1; i < len(s); i++ {
		switch s[i] {
		case '\\':
			i++
		case '[':
			i += classLen(s[i:])
		case '/':
			return s[1:i], i > 1 && endsTerm(s[i+1:])
		}
	}
	return "", false
}

// classLen returns the offset of the "]" that closes the character class at
// the start of s, or 0 if there is none.
func classLen(s string) int {
	i := 1
	if strings.HasPrefix(s[i:], "^") {
		i++
	}
	if strings.HasPrefix(s[i:], "]") {
		i++
	}
	for ; i < len(s); i++ {
		switch {
		case s[i] == '\\':
			i++
		case s[i] == ']':
			return i
		case strings.HasPrefix(s[i:], "[:"):
			if end := strings.Index(s[i:], ":]"); end > 0 {
				i += end + 1
			}
		}
	}
	return 0
}
