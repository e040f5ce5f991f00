package query

import (
	"cmp"
	"net/netip"
	"strings"
	"time"
)

// Kind says what a whole value can be read as. Where a leaf's operand and a
// field's value are of one kind, they are compared as such, and not as text.
type Kind uint8

// The kinds. No text is of two.
const (
	Untyped  Kind = iota
	Number        // -1, 0.25, 1e6
	Duration      // 500ms, 1h30m
	Address       // 10.1.2.3, fe80::1
)

func (k Kind) String() string { return [...]string{"text", "number", "duration", "address"}[k] }

// KindOf returns the kind of a whole value.
func KindOf(v string) Kind { return parseOperand(v).kind }

// operand is a value of some kind, or a range of addresses.
type operand struct {
	kind     Kind
	number   number
	duration time.Duration
	network  netip.Prefix // of one address, unless it is a range
}

func parseOperand(s string) operand {
	if n, ok := parseNumber(s); ok {
		return operand{kind: Number, number: n}
	}
	if d, ok := ParseDuration(s); ok {
		return operand{kind: Duration, duration: d}
	}
	if a, ok := parseAddress(s); ok {
		return operand{kind: Address, network: netip.PrefixFrom(a, a.BitLen())}
	}
	return operand{}
}

// parseTerm is parseOperand for a query's term, which may also be a range of
// addresses, as 10.0.0.0/8 is.
func parseTerm(s string) operand {
	if network, err := netip.ParsePrefix(s); err == nil {
		return operand{kind: Address, network: network}
	}
	return parseOperand(s)
}

// parseOctets reads the "10.1." of the term 10.1.* as a range of addresses.
func parseOctets(s string) operand {
	octets := strings.Count(s, ".")
	if octets > 3 || !strings.HasSuffix(s, ".") {
		return operand{}
	}
	first, err := netip.ParseAddr(s + strings.Repeat("0.", 3-octets) + "0")
	if err != nil || !first.Is4() {
		return operand{}
	}
	return operand{kind: Address, network: netip.PrefixFrom(first, 8*octets)}
}

// ParseDuration reads a duration with its unit. Like parseAddress, it first rules out most text, as an error allocates.
func ParseDuration(s string) (time.Duration, bool) {
	if s == "" || !allIn(s[len(s)-1:], "smh") || !allIn(s[:1], "0123456789+-.") {
		return 0, false
	}
	d, err := time.ParseDuration(s)
	return d, err == nil
}

func parseAddress(s string) (netip.Addr, bool) {
	// No address, before its zone, is longer.
	const maxAddressBytes = 45
	dots, colons := 0, 0
	for i := 0; i < len(s) && s[i] != '%'; i++ {
		switch c := s[i]; {
		case i == maxAddressBytes:
			return netip.Addr{}, false
		case c == '.':
			dots++
		case c == ':':
			colons++
		case c-'0' > 9 && c|0x20-'a' > 5:
			return netip.Addr{}, false
		}
	}
	if dots != 3 && colons < 2 {
		return netip.Addr{}, false
	}
	a, err := netip.ParseAddr(s)
	return a.Unmap().WithZone(""), err == nil
}

// order compares v with the operand, if v is of its kind. An address in a range
// is equal to it. Addresses of different families have no order, and are not equal.
func (o *operand) order(v string) (order int, ordered, sameKind bool) {
	switch o.kind {
	case Number:
		n, ok := parseNumber(v)
		return n.compare(&o.number), ok, ok
	case Duration:
		d, ok := ParseDuration(v)
		return cmp.Compare(d, o.duration), ok, ok
	case Address:
		a, ok := parseAddress(v)
		if o.network.Contains(a) {
			return 0, true, true
		}
		return a.Compare(o.network.Addr()), ok && a.BitLen() == o.network.Addr().BitLen(), ok
	}
	return 0, false, false
}

// equals tests v if it is of the leaf's Kind.
func (n *Node) equals(v string) (equal, sameKind bool) {
	order, ordered, sameKind := n.operand.order(v)
	return ordered && order == 0 && (!n.spelled || strings.EqualFold(v, n.Value)), sameKind
}

func (n *Node) compare(v string) bool {
	order, ordered, _ := n.operand.order(v)
	switch {
	case !ordered:
		return false
	case order < 0:
		return n.relation[0] == '<'
	case order > 0:
		return n.relation[0] == '>'
	}
	return strings.HasSuffix(n.relation, "=")
}

// Network returns the addresses that the leaf matches, if it matches those of one network in any spelling and no others.
func (n *Node) Network() (_ netip.Prefix, ok bool) {
	return n.operand.network.Masked(), n.Kind == Address && n.Op != Compare && !n.spelled
}

// Relation returns a Compare leaf's operator: "<", "<=", ">" or ">=".
func (n *Node) Relation() string { return n.relation }

// Reads reports whether v, or one of its elements, is of the leaf's Kind. A
// comparison never matches a value that it cannot read.
func (n *Node) Reads(v string) bool {
	reads := func(v string) bool {
		_, _, sameKind := n.operand.order(v)
		return sameKind
	}
	return reads(v) || isArray(v) && anyElement(v, "", reads)
}

// As returns a leaf that tests for the same amount in values of a Kind, with a number for as many seconds.
// The leaf is a comparison, or MatchesAnySpelling. It stays as it is if the amount has no such spelling.
func (n *Node) As(kind Kind) *Node {
	var amount string
	switch {
	case n.Kind == Duration && kind == Number:
		amount = SpellNumber(float64(n.operand.duration) / 1e9)
	case n.Kind == Number && kind == Duration:
		seconds, _ := Float(cmp.Or(n.WholeValue(), n.Value))
		amount = SpellNumber(seconds) + "s"
	}
	switch {
	case KindOf(amount) != kind:
		return n
	case n.Op == Compare:
		return NewCompare(n.Field, n.relation, amount)
	}
	return NewText(n.Field, amount, true, true)
}
