package named

import "testing"

func TestShards(t *testing.T) {
	check := func(answered, missing []int, want bool) {
		t.Helper()
		n, eachOnce := Shards(answered, missing, func(shard int) int { return shard })
		if n != len(answered)+len(missing) || eachOnce != want {
			t.Errorf("%v and %v: %d shards, each once: %v", answered, missing, n, eachOnce)
		}
	}
	check([]int{2, 0}, []int{1}, true)
	check(nil, []int{0}, true)
	check(nil, nil, false)
	check([]int{0, 2}, nil, false)
	check([]int{0, 1}, []int{1}, false)
	check([]int{-1, 1}, nil, false)
}
