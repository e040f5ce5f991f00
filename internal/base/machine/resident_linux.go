package machine

import (
	"fmt"
	"os"
	"sync"
)

// memoryFigures stays open, so that it can be read even when the process has run out of descriptors.
var memoryFigures = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/self/statm") })

// ResidentBytes returns the process's resident memory, or 0 if the system does not tell.
func ResidentBytes() int64 {
	file, err := memoryFigures()
	if err != nil {
		return 0
	}
	var figures [64]byte
	size, _ := file.ReadAt(figures[:], 0) // The file is shorter. Any other failure leaves nothing to scan.
	var mapped, resident int64
	if _, err := fmt.Sscan(string(figures[:size]), &mapped, &resident); err != nil {
		return 0
	}
	return resident * int64(os.Getpagesize())
}
