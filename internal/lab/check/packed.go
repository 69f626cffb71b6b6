package check

import (
	"bytes"
	"compress/flate"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Packed is a list of fixed-size values that JSON holds as compressed binary. As plain lists, a tally of 600 s took
// 17 MB and a second to read, so four from one host could overflow a frame.
type Packed[T any] []T

// MarshalText implements encoding.TextMarshaler.
func (p Packed[T]) MarshalText() ([]byte, error) {
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, flate.BestSpeed) // the level is valid
	err := errors.Join(binary.Write(w, binary.LittleEndian, []T(p)), w.Close())
	return base64.StdEncoding.AppendEncode(nil, out.Bytes()), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Packed[T]) UnmarshalText(text []byte) error {
	raw, err := io.ReadAll(flate.NewReader(base64.NewDecoder(base64.StdEncoding, bytes.NewReader(text))))
	if err != nil {
		return err
	}
	*p = make([]T, len(raw)/binary.Size(new(T)))
	_, err = binary.Decode(raw, binary.LittleEndian, []T(*p))
	return err
}

// Histogram is an HDR histogram that JSON can hold.
type Histogram struct{ *hdr.Histogram }

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() ([]byte, error) { return h.Encode(hdr.V2CompressedEncodingCookieBase) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(b []byte) (err error) {
	h.Histogram, err = hdr.Decode(b)
	return err
}
