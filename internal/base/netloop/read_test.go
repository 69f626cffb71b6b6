package netloop

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
)

// reframer writes the frames that it gets back into a stream.
type reframer struct{ stream []byte }

func (*reframer) Opened(node.Conn)        {}
func (*reframer) Closed(node.Conn, error) {}
func (r *reframer) Frame(_ node.Conn, kind byte, body []byte) {
	var space []byte
	r.stream, space = frame.Append(r.stream, kind, len(body))
	copy(space, body)
}

// FuzzDeliver checks that the frames found in a stream don't depend on how the reads fall.
func FuzzDeliver(f *testing.F) {
	f.Add([]byte("\x02\x00\x00\x00\x07hi\x00\x00\x00\x00\x08\x03\x00\x00\x00\x09ab"), uint8(2))
	f.Add([]byte("\x00\x00\x00\x00\x01\xff\xff\xff\xff\x01abc"), uint8(0))
	f.Fuzz(func(t *testing.T, stream []byte, readSize uint8) {
		heard := &reframer{}
		c := new(Loop).newConn()
		c.handler, c.abort = heard, func() {}
		for read := range slices.Chunk(stream, int(readSize)+1) {
			c.deliver(read)
		}
		rest := stream
		for frame.Length(rest) <= len(rest) {
			rest = rest[frame.Length(rest):]
		}
		if whole := stream[:len(stream)-len(rest)]; !bytes.Equal(heard.stream, whole) {
			t.Errorf("delivered %x of %x", heard.stream, whole)
		}
		if tooLarge := frame.Length(rest) > frame.Header+node.MaxFrame; c.closed != tooLarge {
			t.Errorf("closed is %v before %x", c.closed, rest)
		}
	})
}

// keeper holds on to its last two frames, as a worker does with a running batch and a waiting one.
type keeper struct {
	reframer
	kept [2][]byte
}

func (k *keeper) Frame(c node.Conn, kind byte, body []byte) {
	k.reframer.Frame(c, kind, k.kept[0])
	k.kept[0], k.kept[1] = k.kept[1], node.Keep(c, body, k.kept[0])
}

func TestFramesThatLandInPlaceAndAreKeptStayIntact(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, heard, c := rand.New(source), &keeper{}, new(Loop).newConn()
	c.handler = heard
	var stream, body []byte
	for i := range 62 {
		size := random.IntN(8*maxKept) >> (4 * random.IntN(2))
		if i >= 60 {
			size = 0 // these push the last two out
		}
		stream, body = frame.Append(stream, 0, size)
		_, _ = source.Read(body)
	}
	inPlace := 0
	for rest, raw := stream, make([]byte, readSize); len(rest) > 0; {
		to := c.landing(raw)
		n := copy(to[:1+random.IntN(len(to))], rest)
		rest = rest[n:]
		if &to[0] != &raw[0] {
			inPlace += n
		}
		c.deliver(to[:n])
	}
	if !bytes.Equal(heard.stream[2*frame.Header:], stream[:len(stream)-2*frame.Header]) || inPlace < len(stream)/2 {
		t.Errorf("got %d bytes of %d, of which %d landed in place", len(heard.stream), len(stream), inPlace)
	}
}
