package agg

import (
	"encoding/binary"
	"slices"
)

// States are those of one cell. They are encoded in order, each after its size as a varint.
type States []State

// Append encodes the states.
func (s States) Append(dst []byte) []byte {
	for _, state := range s {
		start := len(dst)
		dst = state.Append(dst)
		var size [binary.MaxVarintLen64]byte
		dst = slices.Insert(dst, start, binary.AppendUvarint(size[:0], uint64(len(dst)-start))...)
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

// Bytes is about the states' memory, with their place in a map.
func (s States) Bytes() int {
	size := 64
	for _, state := range s {
		size += 16 + state.Bytes()
	}
	return size
}

// CutStates splits the first cell's encoded states from those of the cells after it.
func (p *Plan) CutStates(encoded []byte) (first, rest []byte, err error) {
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
func (p *Plan) SplitKey(key []byte) (map[string]string, error) {
	values := make(map[string]string, len(p.By))
	for _, g := range p.By {
		if len(key) == 0 {
			return nil, ErrMalformed
		}
		if key[0] == 0 {
			key = key[1:]
			continue
		}
		value, rest, err := cutSized(key[1:])
		if err != nil {
			return nil, err
		}
		values[g.Name], key = string(value), rest
	}
	return values, nil
}
