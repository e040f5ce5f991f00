package agg

import (
	"encoding/binary"
	"slices"
	"strings"
)

// States are those of one cell. They are encoded in order, each after its size as a varint.
type States []State

// Append encodes the states.
func (s States) Append(dst []byte) []byte {
	for _, state := range s {
		start := len(dst)
		dst = state.Append(append(dst, 0))
		if size := len(dst) - start - 1; size < 0x80 {
			dst[start] = byte(size)
		} else {
			var room [binary.MaxVarintLen64]byte
			dst = slices.Replace(dst, start, start+1, binary.AppendUvarint(room[:0], uint64(size))...)
		}
	}
	return dst
}

// Merge takes in the encoded states of a cell of the same Plan.
func (s States) Merge(encoded []byte) error {
	for _, state := range s {
		own, rest, err := cutSized(encoded)
		if err != nil {
			return err
		}
		if err := state.Merge(own); err != nil {
			return err
		}
		encoded = rest
	}
	return nil
}

// Absorb takes in the states of a cell of the same Plan.
func (s States) Absorb(other States) {
	if err := s.Merge(other.Append(nil)); err != nil {
		panic("agg: a state cannot read its own encoding: " + err.Error())
	}
}

// Bytes is about the states' memory.
func (s States) Bytes() (size int) {
	for _, state := range s {
		size += state.Bytes()
	}
	return size
}

// cutStates splits the first cell's encoded states from those of the cells after it.
func (p *Plan) cutStates(encoded []byte) (first, rest []byte, err error) {
	rest = encoded
	for i := 0; i < len(p.slots) && err == nil; i++ {
		_, rest, err = cutSized(rest)
	}
	return encoded[:len(encoded)-len(rest)], rest, err
}

func cutSized(encoded []byte) (first, rest []byte, err error) {
	size, n := binary.Uvarint(encoded)
	if n <= 0 || size > uint64(len(encoded)-n) {
		return nil, nil, ErrMalformed
	}
	return encoded[n:][:size], encoded[n:][size:], nil
}

// AppendKey adds the next field's value to the key of a group. v is nil if the lines lack the field.
//
//	| 0 |  or  | 1 | size, as a varint | value |
func AppendKey(key []byte, v *Value) []byte {
	if v == nil {
		return append(key, 0)
	}
	return appendSized(append(key, 1), v.Text)
}

// KeyOf is the reverse of SplitKey.
func (p *Plan) KeyOf(values map[string]string) string {
	var key []byte
	for _, g := range p.By {
		if text, ok := values[g.Name]; ok {
			key = AppendKey(key, &Value{Text: text})
		} else {
			key = AppendKey(key, nil)
		}
	}
	return string(key)
}

// SplitKey returns the value of each of the By fields that the lines of a group have.
func (p *Plan) SplitKey(key string) (map[string]string, error) {
	values := make(map[string]string, len(p.By))
	return values, p.EachOfKey(strings.Clone(key), func(name, value string) { values[name] = value })
}

// EachOfKey is SplitKey for a caller that needs no map. The values lie in the key.
func (p *Plan) EachOfKey(key string, visit func(name, value string)) error {
	for _, g := range p.By {
		value, present, rest, err := cutKey(key)
		if err != nil {
			return err
		}
		if present {
			visit(g.Name, value)
		}
		key = rest
	}
	return nil
}

// FirstOfKey returns the value of a key's first field, if its lines have one.
func FirstOfKey(key string) (value string, present bool) {
	value, present, _, _ = cutKey(key) // A malformed key has no value.
	return value, present
}

func cutKey(key string) (value string, present bool, rest string, err error) {
	if key == "" {
		return "", false, "", ErrMalformed
	}
	if key[0] == 0 {
		return "", false, key[1:], nil
	}
	size, n := binary.Uvarint([]byte(key[1:min(len(key), binary.MaxVarintLen64)]))
	if n <= 0 || size > uint64(len(key)-1-n) {
		return "", false, "", ErrMalformed
	}
	return key[1+n:][:size], true, key[1+n:][size:], nil
}

// SetOf returns the set of some keys or values, or nil if there are none.
func SetOf(keys []string) (set map[string]bool) {
	if len(keys) > 0 {
		set = make(map[string]bool, len(keys))
	}
	for _, key := range keys {
		set[key] = true
	}
	return set
}
