package deletion

import "encoding/binary"

// Note is what a record of version 3 says of its delete, for auditors. It has nothing of the deleted text, and needs no key.
type Note struct {
	// Who is as in the audit.
	Who string
	// Values is how many the delete was given, or 0 if it had a query.
	Values int
	// Part means that the record only lists some lines of a large delete. The delete's last record has its rule.
	Part bool
}

//	note: | length (uvarint) | part (1) | values (4) | who |

const noteHeadBytes = 5

func (n *Note) appendTo(data []byte) []byte {
	if n == nil {
		return data
	}
	var part byte
	if n.Part {
		part = 1
	}
	data = append(binary.AppendUvarint(data, uint64(noteHeadBytes+len(n.Who))), part)
	return append(binary.LittleEndian.AppendUint32(data, uint32(n.Values)), n.Who...)
}

func (r *Record) decodeNote(data []byte) (rest []byte, ok bool) {
	note, rest, ok := cutSized(data)
	if !ok || len(note) < noteHeadBytes || note[0] > 1 {
		return nil, false
	}
	r.note = &Note{Who: string(note[noteHeadBytes:]), Values: int(binary.LittleEndian.Uint32(note[1:])), Part: note[0] == 1}
	return rest, true
}

// Note returns nil for a volume, and for the record of an earlier release.
func (r *Record) Note() *Note { return r.note }
