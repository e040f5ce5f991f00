// Package msg holds the messages that members exchange. They are plain data:
// package wire carries them, and the state machines never see a socket.
package msg

import (
	"errors"
	"fmt"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Kind tells message types apart on the wire. A number is never reused.
// Below 10 they belong to the transport, from 10 to replication, from 40 to
// search, from 60 to tail and fields, and from 70 to control.
type Kind uint8

// Message is anything that can be sent.
type Message interface {
	pb.Walker
	Kind() Kind
}

// ErrUnknownKind reports a message from a later release.
var ErrUnknownKind = errors.New("unknown message kind")

var constructors [256]func() Message

// register makes message types decodable.
func register(news ...func() Message) {
	for _, newMessage := range news {
		kind := newMessage().Kind()
		if constructors[kind] != nil {
			panic(fmt.Sprintf("message kind %d is taken", kind))
		}
		constructors[kind] = newMessage
	}
}

// Decode reads one message. Byte slices in it alias data.
func Decode(kind Kind, data []byte) (Message, error) {
	if constructors[kind] == nil {
		return nil, fmt.Errorf("%w %d", ErrUnknownKind, kind)
	}
	m := constructors[kind]()
	if err := pb.Decode(data, m); err != nil {
		return nil, fmt.Errorf("%T: %w", m, err)
	}
	return m, nil
}
