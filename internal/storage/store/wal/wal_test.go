package wal

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func text(s string) Body { return func(dst []byte) []byte { return append(dst, s...) } }

// write returns a log of the given records, and where each ends.
func write(t testing.TB, records ...string) (data []byte, ends []int) {
	fs := vfs.NewMem()
	if err := fs.MkdirAll("/d"); err != nil {
		t.Fatal(err)
	}
	w, err := Create(fs, "/d/log", text(records[0]))
	for _, r := range records[1:] {
		ends = append(ends, int(w.Bytes()))
		err = errors.Join(err, w.Append(text(r)))
	}
	data, readErr := vfs.ReadFile(fs, "/d/log")
	if err = errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	return data, append(ends, int(w.Bytes()))
}

// version1 is a log of "first", "" and "third record", as the first release wrote it.
const version1 = "534c4f47010000000000000098fec3d30500000050a13e8aa52e16ec6669727374000000000000000000000000000000b3e4d9e7000000000c000000f7a67aed47785cae7468697264207265636f7264"

func TestFormatIsStable(t *testing.T) {
	const golden = "534c4f470300000000000000d604bb416000000000000000000000003765947d0500000050a13e8a64577cd666697273740000000000000000000000000000000cccfff1000000000c000000f7a67aed7aa3aecc7468697264207265636f7264"
	const version2 = "534c4f470200000000000000f17987086000000000000000000000003765947d0500000050a13e8a64577cd666697273740000000000000000000000000000000cccfff1000000000c000000f7a67aed7aa3aecc7468697264207265636f7264"
	data, ends := write(t, "first", "", "third record")
	if got := hex.EncodeToString(data[:ends[2]]); got != golden {
		t.Fatalf("the log is now written as %s", got)
	}
	for _, sample := range []string{version1, version2, golden} {
		data, _ := hex.DecodeString(sample)
		bodies, err := Decode(data)
		if got := string(bytes.Join(bodies, []byte("|"))); err != nil || got != "first||third record" {
			t.Fatalf("Decode = %q, %v", got, err)
		}
	}
}

func TestVersion1IsResumedInPlace(t *testing.T) {
	fs := vfs.NewMem()
	data, _ := hex.DecodeString(version1)
	err := fs.MkdirAll("/d")
	file, createErr := fs.Create("/d/log")
	if err = errors.Join(err, createErr); err != nil {
		t.Fatal(err)
	}
	_, err = file.WriteAt(data, 0)
	w, resumeErr := Resume(fs, "/d/log")
	if err = errors.Join(err, resumeErr); err != nil {
		t.Fatal(err)
	}
	err = w.Append(text("fourth"))
	data, readErr := vfs.ReadFile(fs, "/d/log")
	bodies, decodeErr := Decode(data)
	if got := string(bytes.Join(bodies, []byte("|"))); errors.Join(err, readErr, decodeErr) != nil || got != "first||third record|fourth" {
		t.Fatalf("Decode = %q, %v", got, errors.Join(err, readErr, decodeErr))
	}
}

// expectCorruptBefore damages and cuts a log of three records at each byte. Only
// the first synced of them may count as corrupt.
func expectCorruptBefore(t *testing.T, data []byte, ends []int, synced int) {
	for at := range ends[2] {
		good, _ := slices.BinarySearch(ends, at+1)
		bodies, err := Decode(data[:at])
		if len(bodies) != good || errors.Is(err, ErrCorrupt) != (good < synced) {
			t.Errorf("cut at %d: %d records and %v", at, len(bodies), err)
		}
		if at >= fixedBytes && at < headerBytes {
			good = 3 // a torn sync point costs no record
		}
		flipped := slices.Clone(data)
		flipped[at] ^= 0x10
		bodies, err = Decode(flipped)
		if len(bodies) != good || errors.Is(err, ErrCorrupt) != (good < synced) {
			t.Errorf("byte %d flipped: %d records and %v", at, len(bodies), err)
		}
	}
}

func TestTornTailIsNotCorruption(t *testing.T) {
	data, ends := write(t, "1234", "abcd", "ABCD")           // sizes that need no alignment
	copy(data[fixedBytes:], encodeSyncPoint(int64(ends[1]))) // the last sync never ended
	expectCorruptBefore(t, data, ends, 2)
}

func TestLosingSyncedBytesIsCorruption(t *testing.T) {
	data, ends := write(t, "1234", "abcd", "ABCD")
	expectCorruptBefore(t, data, ends, 3)
	clear(data[ends[0]:])
	if bodies, err := Decode(data); len(bodies) != 1 || !errors.Is(err, ErrCorrupt) {
		t.Errorf("zeroed: %d records and %v", len(bodies), err)
	}
}

func TestLogInsideATornRecord(t *testing.T) {
	inner, _ := write(t, "a", "b")
	data, ends := write(t, "first", "1234"+string(inner))
	copy(data[fixedBytes:], encodeSyncPoint(int64(ends[0])))
	data[ends[0]]++
	if bodies, err := Decode(data); err != nil || len(bodies) != 1 {
		t.Fatalf("%d records and %v", len(bodies), err)
	}
}

func TestNewerVersionIsRefusedButNotCorrupt(t *testing.T) {
	data := Encode(text("a"))
	data[4]++
	binary.LittleEndian.PutUint32(data[12:], checksum(data[:12]))
	if _, err := Decode(data); err == nil || errors.Is(err, ErrCorrupt) {
		t.Fatalf("Decode = %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	data, ends := write(f, "first", "", "third record")
	f.Add(data[:ends[2]])
	f.Fuzz(func(t *testing.T, data []byte) {
		if bodies, err := Decode(data); err == nil && len(bodies) == 0 {
			t.Fatal("a log with no first record was accepted")
		}
	})
}
