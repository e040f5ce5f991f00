package objstore

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
)

// A record is JSON under gzip, whose checksum shows damage. A folder's records are named by numbers.

// ErrDamaged is in ReadRecord's error for bytes that are no record.
var ErrDamaged = errors.New("damaged")

// RecordName returns the name of a folder's record. Names sort as their numbers do.
func RecordName(folder string, number uint64) string { return fmt.Sprintf("%s/%012d", folder, number) }

// CreateRecord is Store.Create for a record.
func CreateRecord(ctx context.Context, s Store, folder string, number uint64, value any) error {
	var data bytes.Buffer
	packer := gzip.NewWriter(&data)
	if err := errors.Join(json.NewEncoder(packer).Encode(value), packer.Close()); err != nil {
		return err
	}
	return s.Create(ctx, RecordName(folder, number), data.Bytes())
}

// ReadRecord is the inverse of CreateRecord.
func ReadRecord(ctx context.Context, s Store, folder string, number uint64, value any) error {
	data, err := s.Read(ctx, RecordName(folder, number), 0, Whole)
	if err != nil {
		return err
	}
	var text []byte
	unpacker, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		text, err = io.ReadAll(unpacker)
	}
	if err == nil {
		err = json.Unmarshal(text, value)
	}
	if err != nil {
		return fmt.Errorf("%s is %w: %w", RecordName(folder, number), ErrDamaged, err)
	}
	return nil
}

// RecordNumbers lists a folder's records past a number, in order.
func RecordNumbers(ctx context.Context, s Store, folder string, after uint64) (numbers []uint64, err error) {
	names, err := s.List(ctx, folder, path.Base(RecordName(folder, after)))
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}
