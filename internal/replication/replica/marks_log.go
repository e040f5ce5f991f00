package replica

import (
	"encoding/binary"
	"errors"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// A MarksFile's changes go to a log beside it, so that most saves are one small write and one sync.
// The log is filled with zeros in advance. Each record is
//
//	0      4        8
//	| base | length | the shards that changed, encoded as the file is |
//
// where base is the checksum of the file that it adds to.
const (
	marksLogSuffix   = ".log"
	marksRecordStart = 8
	// A log has room for this much more than four times its file.
	minMarksLogBytes = 128 << 10
)

// marksLog is where the next record goes. The zero value has no room.
type marksLog struct {
	base      uint32
	end, size int
}

// replay returns the whole records that add to the file with that checksum. A log that cannot be read has none.
func (f *MarksFile) replay(base uint32) (shards []storedShard) {
	data, _ := vfs.ReadFile(f.FS, f.Path+marksLogSuffix)
	for len(data) > marksRecordStart && binary.LittleEndian.Uint32(data) == base {
		end := min(len(data), marksRecordStart+int(binary.LittleEndian.Uint32(data[4:])))
		stored, err := decodeMarks(data[marksRecordStart:end])
		if err != nil {
			break
		}
		shards, data = append(shards, stored.shards...), data[end:]
	}
	return shards
}

// appendRecord reports whether it has made the changes durable.
func (f *MarksFile) appendRecord(changes []byte) bool {
	record := binary.LittleEndian.AppendUint32(nil, f.log.base)
	record = append(binary.LittleEndian.AppendUint32(record, uint32(len(changes))), changes...)
	if f.log.end+len(record) > f.log.size {
		return false
	}
	file, err := f.FS.Edit(f.Path + marksLogSuffix)
	if err != nil {
		return false
	}
	_, err = file.WriteAt(record, int64(f.log.end))
	f.log.end += len(record)
	return errors.Join(err, file.Sync(), file.Close()) == nil
}

// rewrite replaces the file, and begins a new log.
func (f *MarksFile) rewrite(data []byte) error {
	f.log = marksLog{}
	if err := vfs.ReplaceFile(f.FS, f.Path, data); err != nil {
		return err
	}
	size := minMarksLogBytes + 4*len(data)
	if vfs.ReplaceFile(f.FS, f.Path+marksLogSuffix, make([]byte, size)) == nil { // Otherwise the next save rewrites too.
		f.log = marksLog{base: marksChecksum(data), size: size}
	}
	return nil
}
