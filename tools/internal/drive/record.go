package drive

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

// RecordSuffix ends the name of a file that holds a Record.
const RecordSuffix = ".rec"

// Record is what one or more processes saw. Only the build that wrote it can
// check it, since the check needs the same generator.
type Record struct {
	Ledgers []oracle.Ledger
	Jobs    []*Job
	Usage   []procs.Sample
	Events  []procs.Event
	// Machines has one for each process that watched a machine.
	Machines []procs.Machine
	// Clocks has one for each process that was Timed.
	Clocks []*oracle.Clock
}

// Add takes in another record.
func (r *Record) Add(other Record) {
	r.Ledgers = append(r.Ledgers, other.Ledgers...)
	r.Jobs = append(r.Jobs, other.Jobs...)
	r.Usage = append(r.Usage, other.Usage...)
	r.Events = append(r.Events, other.Events...)
	r.Machines = append(r.Machines, other.Machines...)
	r.Clocks = append(r.Clocks, other.Clocks...)
}

// Answers lists every job's answers, in order.
func (r *Record) Answers() (answers []*oracle.Answer) {
	for _, job := range r.Jobs {
		for i := range job.Answers {
			answers = append(answers, &job.Answers[i])
		}
	}
	return answers
}

// attachClock points one process's ledgers and answers at its clock, which a file holds only once.
func (r *Record) attachClock() {
	if len(r.Clocks) != 1 {
		return
	}
	for i := range r.Ledgers {
		r.Ledgers[i].Clock = r.Clocks[0]
	}
	for _, a := range r.Answers() {
		a.Clock = r.Clocks[0]
	}
}

// ReadRecords joins the records under some paths. The order of the result does
// not depend on where the files lie, so that every checker numbers answers alike.
func ReadRecords(paths ...string) (all Record, err error) {
	records, err := ReadAll[Record](RecordSuffix, paths...)
	for _, r := range records {
		r.attachClock()
		all.Add(r)
	}
	slices.SortFunc(all.Jobs, func(a, b *Job) int {
		return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.Answers[0].Sent, b.Answers[0].Sent))
	})
	slices.SortFunc(all.Ledgers, func(a, b oracle.Ledger) int {
		return cmp.Or(cmp.Compare(a.Began, b.Began), slices.Compare(a.Senders, b.Senders), cmp.Compare(a.Logs.Seed, b.Logs.Seed))
	})
	return all, err
}

// WriteFile saves a value for ReadAll.
func WriteFile(path string, value any) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	packer, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err == nil {
		err = errors.Join(gob.NewEncoder(packer).Encode(value), packer.Close())
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// ReadAll reads each file with the suffix, at or below the paths.
func ReadAll[T any](suffix string, paths ...string) (values []T, err error) {
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != suffix {
				return err
			}
			var value T
			if err := readFile(path, &value); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			values = append(values, value)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}

func readFile(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	unpacker, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer unpacker.Close()
	return gob.NewDecoder(unpacker).Decode(value)
}
