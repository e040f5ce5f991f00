package pb

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Number is a protobuf field number.
type Number = protowire.Number

// Integer is any integer type.
type Integer interface {
	~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Uint is an integer that is not normally negative.
func Uint[T Integer](c *Codec, num Number, v *T) {
	if *v != 0 || c.next <= num {
		walkUint(c, num, v)
	}
}

func walkUint[T Integer](c *Codec, num Number, v *T) {
	if !c.decoding {
		if *v != 0 {
			c.tag(num, protowire.VarintType)
			c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		}
	} else if c.seek(num, protowire.VarintType) {
		*v = T(c.readVarint())
	}
}

// Int is a signed integer, such as a time or a duration.
func Int[T Integer](c *Codec, num Number, v *T) {
	zigzag := protowire.EncodeZigZag(int64(*v))
	Uint(c, num, &zigzag)
	if c.decoding {
		*v = T(protowire.DecodeZigZag(zigzag))
	}
}

// Bool is a flag.
func Bool(c *Codec, num Number, v *bool) {
	if *v || c.next <= num {
		walkBool(c, num, v)
	}
}

func walkBool(c *Codec, num Number, v *bool) {
	var bit uint8
	if *v {
		bit = 1
	}
	Uint(c, num, &bit)
	if c.decoding {
		*v = bit != 0
	}
}

// String is text, which need not be valid UTF-8.
func String[T ~string](c *Codec, num Number, v *T) {
	if *v != "" || c.next <= num {
		walkString(c, num, v)
	}
}

func walkString[T ~string](c *Codec, num Number, v *T) {
	if !c.decoding {
		if *v != "" {
			c.tag(num, protowire.BytesType)
			c.buf = protowire.AppendString(c.buf, string(*v))
		}
	} else if b, ok := c.readBytes(num); ok {
		*v = T(b)
	}
}

// Bytes is a byte slice. Decoded, it aliases the input.
func Bytes(c *Codec, num Number, v *[]byte) {
	if len(*v) > 0 || c.next <= num {
		walkBytes(c, num, v)
	}
}

func walkBytes(c *Codec, num Number, v *[]byte) {
	if !c.decoding {
		if len(*v) > 0 {
			c.tag(num, protowire.BytesType)
			c.buf = protowire.AppendBytes(c.buf, *v)
		}
	} else if b, ok := c.readBytes(num); ok {
		*v = b
	}
}

// Array is a byte array, passed as a slice of itself.
func Array(c *Codec, num Number, v []byte) {
	if !c.decoding {
		c.tag(num, protowire.BytesType)
		c.buf = protowire.AppendBytes(c.buf, v)
	} else if b, ok := c.readBytes(num); ok {
		if len(b) != len(v) {
			c.Fail()
		}
		copy(v, b)
	}
}

// Uints is a packed list of integers.
func Uints[T Integer](c *Codec, num Number, v *[]T) {
	if len(*v) > 0 || c.next <= num {
		walkUints(c, num, v)
	}
}

func walkUints[T Integer](c *Codec, num Number, v *[]T) {
	if c.decoding {
		c.readNested(num, func() {
			for len(c.buf) > 0 {
				*v = append(*v, T(c.readVarint()))
			}
		})
	} else if len(*v) > 0 {
		c.writeNested(num, func() {
			for _, x := range *v {
				c.buf = protowire.AppendVarint(c.buf, uint64(x))
			}
		})
	}
}

// Strings is a list of strings, empty ones included.
func Strings[T ~string](c *Codec, num Number, v *[]T) {
	if len(*v) > 0 || c.next <= num {
		walkStrings(c, num, v)
	}
}

func walkStrings[T ~string](c *Codec, num Number, v *[]T) {
	if !c.decoding {
		for _, s := range *v {
			c.tag(num, protowire.BytesType)
			c.buf = protowire.AppendString(c.buf, string(s))
		}
		return
	}
	for b, ok := c.readBytes(num); ok; b, ok = c.readBytes(num) {
		*v = append(*v, T(b))
	}
}

// Nested is a message inside a message, whose fields body lists.
func Nested(c *Codec, num Number, body func()) {
	if c.decoding {
		c.readNested(num, body)
	} else {
		c.writeNested(num, body)
	}
}

// Struct is a nested Walker.
func Struct(c *Codec, num Number, v Walker) {
	Nested(c, num, func() { v.Walk(c) })
}

// List is a list of nested messages, whose fields walk lists.
func List[T any](c *Codec, num Number, v *[]T, walk func(*Codec, *T)) {
	if len(*v) > 0 || c.next <= num {
		walkList(c, num, v, walk)
	}
}

func walkList[T any](c *Codec, num Number, v *[]T, walk func(*Codec, *T)) {
	if !c.decoding {
		for i := range *v {
			c.writeNested(num, func() { walk(c, &(*v)[i]) })
		}
		return
	}
	for more := true; more; {
		more = c.readNested(num, func() {
			var zero T
			*v = append(*v, zero)
			walk(c, &(*v)[len(*v)-1])
		})
	}
}

// Structs is a list of nested Walkers.
func Structs[T any, P interface {
	*T
	Walker
}](c *Codec, num Number, v *[]T) {
	List(c, num, v, func(c *Codec, item *T) { P(item).Walk(c) })
}
