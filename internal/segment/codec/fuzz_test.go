package codec

import (
	"bytes"
	"testing"
)

// Any bytes may be read as a plane or a text, and any bytes survive being stored as one.
func FuzzPlaneAndText(f *testing.F) {
	skewed := bytes.Repeat([]byte("aaaabaaacaaaaz\x00aaab"), 40)
	f.Add(skewed, uint16(0))
	f.Add(AppendPlane(nil, skewed, Thorough), uint16(len(skewed)))
	f.Add(AppendText(nil, skewed, Thorough), uint16(0))
	f.Add(AppendText(nil, skewed, Quick), uint16(0))
	f.Fuzz(func(t *testing.T, data []byte, length uint16) {
		asPlane, asText := NewReader(data), NewReader(data)
		asPlane.Plane(make([]byte, length))
		asText.Text()
		for _, effort := range []Effort{Quick, Thorough} {
			r, plane := NewReader(AppendText(AppendPlane(nil, data, effort), data, effort)), make([]byte, len(data))
			r.Plane(plane)
			if text := r.Text(); r.Close("both") != nil || !bytes.Equal(plane, data) || !bytes.Equal(text, data) {
				t.Fatalf("%x came back as the plane %x and the text %x", data, plane, text)
			}
		}
	})
}
