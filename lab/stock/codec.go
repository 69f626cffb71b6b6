package stock

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/payload"
)

// encoded is a request as protobuf's own encoder writes it, in a buffer of about its size. grpc-go's codec would clear a whole
// megabyte for any request of over 32 KiB, which took a ninth of a generator's CPU (journal/market-on-processes.md).
type encoded struct {
	ref   payload.Ref
	bytes []byte
}

func encode(m proto.Message) *encoded {
	e := &encoded{ref: payload.New(proto.Size(m))}
	e.bytes, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(e.ref.Bytes()[:0], m) // our strings are all UTF-8
	return e
}

// Get implements mem.BufferPool. The library only ever puts this pool's one buffer back.
func (*encoded) Get(size int) *[]byte { return new(make([]byte, size)) }

// Put implements mem.BufferPool.
func (e *encoded) Put(*[]byte) { e.ref.Release() }

// sendEncoded has a call take an *encoded as its request. The library releases it.
var sendEncoded = grpc.ForceCodecV2(encodedCodec{encoding.GetCodecV2(protocodec.Name)})

// encodedCodec reads answers as the usual codec does.
type encodedCodec struct{ encoding.CodecV2 }

// Name is empty, so that the content type stays plain application/grpc.
func (encodedCodec) Name() string { return "" }

func (encodedCodec) Marshal(v any) (mem.BufferSlice, error) {
	e := v.(*encoded)
	return mem.BufferSlice{mem.NewBuffer(&e.bytes, e)}, nil
}
