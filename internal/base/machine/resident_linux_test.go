package machine

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestResidentBytesCountsOnlyWhatIsTouched(t *testing.T) {
	const mapped, touched = 256 << 20, 64 << 20
	before := ResidentBytes()
	memory, err := unix.Mmap(-1, 0, mapped, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	clear(memory[:touched])
	if grown := ResidentBytes() - before; grown < touched/2 || grown > 2*touched {
		t.Errorf("it grew by %d MiB, want %d", grown>>20, touched>>20)
	}
	if err := unix.Munmap(memory); err != nil {
		t.Fatal(err)
	}
}
