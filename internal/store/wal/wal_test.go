package wal

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/vfs"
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

func TestFormatIsStable(t *testing.T) {
	const golden = "534c4f47010000000000000098fec3d30500000050a13e8aa52e16ec6669727374000000000000000000000000000000b3e4d9e7000000000c000000f7a67aed47785cae7468697264207265636f7264"
	data, ends := write(t, "first", "", "third record")
	if got := hex.EncodeToString(data[:ends[2]]); got != golden {
		t.Fatalf("the log is now written as %s", got)
	}
	bodies, err := Decode(data)
	if got := string(bytes.Join(bodies, []byte("|"))); err != nil || got != "first||third record" {
		t.Fatalf("Decode = %q, %v", got, err)
	}
}

func TestTornTailIsNotCorruption(t *testing.T) {
	data, ends := write(t, "1234", "abcd", "ABCD") // sizes that need no alignment
	for at := range ends[2] {
		flipped := slices.Clone(data)
		flipped[at] ^= 0x10
		good, _ := slices.BinarySearch(ends, at+1)
		bodies, err := Decode(flipped)
		if len(bodies) != good || errors.Is(err, ErrCorrupt) != (good < 2) {
			t.Errorf("byte %d flipped: %d records and %v", at, len(bodies), err)
		}
		bodies, err = Decode(data[:at])
		if len(bodies) != good || errors.Is(err, ErrCorrupt) != (good == 0) {
			t.Errorf("cut at %d: %d records and %v", at, len(bodies), err)
		}
	}
}

func TestLogInsideATornRecord(t *testing.T) {
	inner, _ := write(t, "a", "b")
	data, ends := write(t, "first", "1234"+string(inner))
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
