package frame

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"larkspur/internal/base/node"
)

// feed gives data to the assembler, and appends the frames that it finds to a stream.
func feed(a *Assembler, stream, data []byte) (_ []byte, err error) {
	for len(data) > 0 && err == nil {
		var f Frame
		var whole bool
		data, whole, err = a.Next(data, &f)
		if whole {
			var body []byte
			stream, body = Append(stream, f.Kind, len(f.Body))
			copy(body, f.Body)
			f.Buffer.Release()
		}
	}
	return stream, err
}

// FuzzAssembler checks that the frames found in a stream don't depend on how the reads fall.
func FuzzAssembler(f *testing.F) {
	f.Add([]byte("\x02\x00\x00\x00\x07hi\x00\x00\x00\x00\x08\x03\x00\x00\x00\x09ab"), uint8(2))
	f.Add([]byte("\x00\x00\x00\x00\x01\xff\xff\xff\xff\x01abc"), uint8(0))
	f.Fuzz(func(t *testing.T, stream []byte, readSize uint8) {
		a := Assembler{Budget: &Budget{}}
		var heard []byte
		var err error
		for read := range slices.Chunk(stream, int(readSize)+1) {
			if err == nil {
				heard, err = feed(&a, heard, read)
			}
		}
		rest := stream
		for Length(rest) <= len(rest) {
			rest = rest[Length(rest):]
		}
		if whole := stream[:len(stream)-len(rest)]; !bytes.Equal(heard, whole) {
			t.Errorf("found %x of %x", heard, whole)
		}
		if tooLarge := Length(rest) > Header+node.MaxFrame; tooLarge != (err != nil) {
			t.Errorf("the error is %v before %x", err, rest)
		}
		a.Reset()
		if a.Budget.Bytes() != 0 {
			t.Errorf("%d bytes are still counted", a.Budget.Bytes())
		}
	})
}

func TestLargeFramesLandInPlaceWithTrustAndWithout(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var stream, body []byte
	for range 40 {
		stream, body = Append(stream, 1, random.IntN(1<<20)>>(8*random.IntN(2)))
		_, _ = source.Read(body)
	}
	for _, taken := range []int64{0, MaxTrusted} {
		a, inPlace := Assembler{Budget: &Budget{}}, 0
		a.Budget.bytes.Store(taken)
		var heard []byte
		for rest, scratch := stream, make([]byte, 8<<10); len(rest) > 0; {
			to, lands := a.Landing(), len(a.Landing()) > 0
			if !lands {
				to = scratch
			}
			n := copy(to[:1+random.IntN(len(to))], rest)
			if lands {
				inPlace += n
			}
			heard, _ = feed(&a, heard, to[:n])
			rest = rest[n:]
		}
		if !bytes.Equal(heard, stream) || inPlace < len(stream)*9/10 {
			t.Errorf("got %d bytes of %d, of which %d landed in place", len(heard), len(stream), inPlace)
		}
	}
}

func TestLengthsAloneBuyBoundedMemory(t *testing.T) {
	const peers = 1000
	var budget Budget
	header := make([]byte, Header)
	putHeader(header, 1, 5<<20)
	for range peers {
		_, _ = feed(&Assembler{Budget: &budget}, nil, header)
	}
	if budget.Bytes() > MaxTrusted+peers*leastBuffer {
		t.Errorf("%d headers bought %d bytes", peers, budget.Bytes())
	}
}
