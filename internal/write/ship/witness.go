package ship

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
)

// A named pipe of 1 MiB can be marked only by halving it, which the kernel refuses while it is over half full.
// Its backlog then identifies it. The witness is a file of the spool with a place in the stream and
// the bytes that the pipe held from there on. Reads stay behind its end, so the pipe always starts with some of it.
const (
	witnessFile  = "witness"
	witnessBytes = 256 << 10
	placeBytes   = 8
)

// witness keeps the witness of a pipe that has no mark ahead of the next read, which takes up to want bytes.
func (s *spool) witness(pipe *os.File, want int) error {
	if s.marked || s.origin.Capacity == 0 || s.witnessed-s.end >= 2*int64(want) {
		return nil
	}
	ahead, _ := peek(pipe, witnessBytes) // without it, the next run takes the pipe for a new one
	if len(ahead) < 2*want {
		return nil
	}
	path := filepath.Join(s.dir, witnessFile)
	if err := os.WriteFile(path+".new", append(binary.BigEndian.AppendUint64(nil, uint64(s.end)), ahead...), 0o600); err != nil {
		return err
	}
	s.witnessed = s.end + int64(len(ahead))
	return os.Rename(path+".new", path)
}

// isWitnessedIn reports whether a pipe starts with the bytes that were seen to follow the spool's last.
func (s *spool) isWitnessedIn(pipe *os.File) bool {
	data, _ := os.ReadFile(filepath.Join(s.dir, witnessFile)) // most spools have none
	starts, _ := s.parts()                                    // a failure shows again when it is read
	if len(data) < placeBytes || len(starts) == 0 {
		return false
	}
	last, err := os.Stat(s.partPath(slices.Max(starts)))
	if err != nil {
		return false
	}
	taken, ahead := slices.Max(starts)+last.Size()-int64(binary.BigEndian.Uint64(data)), data[placeBytes:]
	if taken < 0 || taken >= int64(len(ahead)) {
		return false
	}
	held, _ := peek(pipe, witnessBytes) // a failure proves nothing
	return bytes.HasPrefix(held, ahead[taken:])
}
