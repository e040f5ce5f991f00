package bounded

import "testing"

func TestOnlyANewKeyEmptiesAFullMap(t *testing.T) {
	var m Map[string, int]
	count := func(key string) int { return m.Update(key, 2, func(n int) int { return n + 1 }) }
	count("a")
	count("b")
	if a, b := count("a"), m.Get("b"); a != 2 || b != 1 {
		t.Errorf("at the limit, a is %d and b is %d", a, b)
	}
	if c, others := count("c"), m.Get("a")+m.Get("b"); c != 1 || others != 0 {
		t.Errorf("past the limit, c is %d and the others add up to %d", c, others)
	}
}
