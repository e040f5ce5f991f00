package syntax

import (
	"net"
	"net/netip"
	"strings"
)

// This file tells syntax from pasted text that happens to look like it.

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
func (p *parser) cutExpression(s string) (expr string, ok bool) {
	if !strings.HasPrefix(s, "/") {
		return "", false
	}
	mayClose := true // a class, which is looked for to the end of s only once
	for i := 1; i < len(s); i++ {
		switch s[i] {
		case '\\':
			i++
		case '[':
			if mayClose {
				length := classLen(s[i:])
				i, mayClose = i+length, length > 0
				if !mayClose {
					p.scanned += len(s) - i
				}
			}
		case '/':
			p.scanned += i
			return s[1:i], i > 1 && endsTerm(s[i+1:])
		}
	}
	p.scanned += len(s)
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
			if end := strings.Index(s[i:min(len(s), i+len("[:^xdigit:]"))], ":]"); end > 0 {
				i += end + 1
			}
		}
	}
	return 0
}
