package record

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
)

// Reader streams a record. It holds one chunk at a time.
type Reader struct {
	Run *Run

	in     *bufio.Reader
	offset int64 // of the next chunk
	body   bytes.Buffer
}

// NewReader reads as far as the record's Run.
func NewReader(in io.Reader) (*Reader, error) {
	r := &Reader{in: bufio.NewReader(in), Run: new(Run), offset: int64(len(magic))}
	line, err := r.in.ReadSlice('\n')
	switch version, ours := strings.CutPrefix(string(line), magicName); {
	case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull):
		return nil, err
	case !ours || err != nil:
		return nil, errors.New("not a larkspur record")
	case string(line) != magic:
		return nil, fmt.Errorf("the record has format %q, and this program reads format 1", strings.TrimSpace(version))
	}
	err = r.next(func(kind byte, body []byte) error {
		if kind != kindRun {
			return errors.New("the first chunk must describe the run")
		}
		if err := json.Unmarshal(body, r.Run); err != nil {
			return err
		}
		return r.Run.Check()
	})
	return r, err
}

// Read gives every row to sink, and returns the facts.
func (r *Reader) Read(sink Sink) (*Facts, error) {
	return r.blocks(func(details, body []byte) error { return readBlock(details, body, sink) })
}

// blocks hands every chunk of rows to use, with its details or nil, and returns the facts.
func (r *Reader) blocks(use func(details, body []byte) error) (*Facts, error) {
	var details []byte
	facts := new(Facts)
	for done := false; !done; {
		err := r.next(func(kind byte, body []byte) error {
			if details != nil && kind != kindQueries {
				return errors.New("the chunk before it has details, and this one has no rows for them")
			}
			switch kind {
			case kindDetails:
				details = append([]byte{}, body...)
				return nil
			case kindQueries:
				err := use(details, body)
				details = nil
				return err
			case kindFacts:
				var more Facts
				err := json.Unmarshal(body, &more)
				facts.Append(&more)
				return err
			case kindEnd:
				done = true
				if _, err := r.in.Peek(1); err == nil {
					return errors.New("there is more after the end of the record")
				}
				return nil
			}
			return fmt.Errorf("unexpected kind of chunk %q", kind)
		})
		if err != nil {
			return nil, err
		}
	}
	return facts, nil
}

// next hands one chunk to use, and says where in the file any error lies.
func (r *Reader) next(use func(kind byte, body []byte) error) error {
	kind, body, err := r.chunk()
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the record is cut short")
	}
	if err == nil {
		err = use(kind, body)
	}
	if err != nil {
		return fmt.Errorf("chunk at byte %d: %w", r.offset, err)
	}
	r.offset += int64(1 + 4 + len(body) + 4)
	return nil
}

func (r *Reader) chunk() (kind byte, body []byte, err error) {
	var head [5]byte
	if _, err := io.ReadFull(r.in, head[:]); err != nil {
		return 0, nil, err
	}
	size := int64(le.Uint32(head[1:]))
	if size > maxChunk {
		return 0, nil, fmt.Errorf("it claims %d bytes, and the limit is %d", size, maxChunk)
	}
	r.body.Reset()
	if _, err := io.CopyN(&r.body, r.in, size+4); err != nil {
		return 0, nil, err
	}
	b := r.body.Bytes()
	if crc32.ChecksumIEEE(b[:size]) != le.Uint32(b[size:]) {
		return 0, nil, errors.New("its checksum is wrong")
	}
	return head[0], b[:size], nil
}

func readBlock(more, body []byte, sink Sink) error {
	dispatchers, rows, err := cutNames(body, rowBytes)
	if err != nil {
		return err
	}
	details, err := readDetails(more, len(rows)/rowBytes)
	if err != nil {
		return err
	}
	var q Query
	for at := 0; at < len(rows); at += rowBytes {
		if !q.parse(rows[at:at+rowBytes], dispatchers) || !details.addTo(&q) {
			return fmt.Errorf("row %d has an unknown dispatcher, outcome or model version", at/rowBytes)
		}
		sink.Add(&q)
	}
	return nil
}
