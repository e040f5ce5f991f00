package querytest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/big"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"
)

type element struct{ path, text string }

// elementsOf reads a JSON array. It turns invalid UTF-8 into U+FFFD, which the
// real matcher does not, so Random puts none in an array.
func elementsOf(v string) (elements []element, isArray bool) {
	if !strings.HasPrefix(v, "[") || !strings.HasSuffix(v, "]") || !json.Valid([]byte(v)) {
		return nil, false
	}
	decoder := json.NewDecoder(bytes.NewReader([]byte(v)))
	decoder.UseNumber()
	var walk func(path string)
	walk = func(path string) {
		token, _ := decoder.Token()
		switch token := token.(type) {
		case json.Delim:
			for decoder.More() {
				member := path
				if token == '{' {
					name, _ := decoder.Token()
					member += "." + name.(string)
				}
				walk(member)
			}
			_, _ = decoder.Token()
		case string:
			elements = append(elements, element{path, token})
		default:
			text, _ := json.Marshal(token)
			elements = append(elements, element{path, string(text)})
		}
	}
	walk("")
	return elements, true
}

var (
	decimal = regexp.MustCompile(`^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d{1,3})?$`)
	octets  = regexp.MustCompile(`^((?:\d+\.){1,3})\*$`)
)

func duration(s string) (time.Duration, bool) {
	d, err := time.ParseDuration(s)
	return d, err == nil && !decimal.MatchString(s)
}

func address(s string) (netip.Addr, bool) {
	a, err := netip.ParseAddr(s)
	return a.Unmap().WithZone(""), err == nil
}

// typedOrder compares two numbers, two durations or two addresses of one family.
func typedOrder(a, b string) (order int, ok bool) {
	if decimal.MatchString(a) && decimal.MatchString(b) {
		x, _ := new(big.Rat).SetString(a)
		y, _ := new(big.Rat).SetString(b)
		return x.Cmp(y), true
	}
	x, okX := duration(a)
	y, okY := duration(b)
	if okX && okY {
		return cmp.Compare(x, y), true
	}
	p, okP := address(a)
	q, okQ := address(b)
	return p.Compare(q), okP && okQ && p.Is4() == q.Is4()
}

// onlyStars reports whether the pieces may follow the octets of a network, as in 10.*.*.*. Stars in a row are one star.
func onlyStars(pieces []string) bool {
	return len(pieces) > 0 && pieces[0] == "*" && pieces[len(pieces)-1] == "*" &&
		!slices.ContainsFunc(pieces, func(p string) bool { return p != "*" && p != "." })
}

// typedEqual applies the rule for a term and a whole value of one kind.
func typedEqual(pieces []string, v string) (equal, typed bool) {
	a, isAddress := address(v)
	if onlyStars(pieces[1:]) && octets.MatchString(pieces[0]+"*") {
		_, isRange := address(pieces[0] + strings.Repeat("0.", 3-strings.Count(pieces[0], ".")) + "0")
		return strings.HasPrefix(a.String(), pieces[0]), isAddress && isRange
	}
	if len(pieces) != 1 {
		return false, false
	}
	if network, err := netip.ParsePrefix(pieces[0]); err == nil {
		return network.Contains(a), isAddress
	}
	if b, ok := address(pieces[0]); ok {
		return a == b, isAddress
	}
	order, ok := typedOrder(v, pieces[0])
	return order == 0, ok
}
