package scratch

import (
	"runtime"
	"testing"
)

func TestPoolReusesAndThenFrees(t *testing.T) {
	var pool Pool[[]byte]
	item := pool.Get()
	*item = make([]byte, 1<<20)
	pool.Put(item)
	if got := pool.Get(); got != item {
		t.Fatal("the item was not reused")
	}
	if pool.Get() == item {
		t.Fatal("the item was handed out twice")
	}
	pool.Put(item)
	for range 4 {
		runtime.GC()
	}
	if len(*pool.Get()) > 0 {
		t.Fatal("an idle item was not freed")
	}
}
