package modelclient

import (
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// rawInputContents is the number of that field in a ModelInferRequest.
const rawInputContents = 7

// gathering is the gRPC codec of one call. It sends the request's large tensors from the buffer that they landed in, where the
// usual codec would clear new memory and copy them there.
type gathering struct {
	encoding.CodecV2
	request *oip.Request
}

func gather(r *oip.Request) gathering { return gathering{encoding.GetCodecV2(grpcproto.Name), r} }

// Name is empty, so that the content type stays plain application/grpc.
func (gathering) Name() string { return "" }

// Marshal encodes the codec's own request.
func (g gathering) Marshal(any) (pieces mem.BufferSlice, err error) {
	message := g.request.Proto()
	raws := message.RawInputContents
	message.RawInputContents = nil
	copied, err := proto.Marshal(message)
	if err != nil {
		return nil, err
	}
	for _, raw := range raws {
		copied = protowire.AppendTag(copied, rawInputContents, protowire.BytesType)
		copied = protowire.AppendVarint(copied, uint64(len(raw)))
		if len(raw) < node.MinShared {
			copied = append(copied, raw...)
			continue
		}
		s := &sending{wire.KeepBytes(g.request.Buffer, raw)}
		pieces, copied = append(pieces, mem.SliceBuffer(copied), mem.NewBuffer(new(s.Bytes()), s)), nil
	}
	if len(copied) > 0 {
		pieces = append(pieces, mem.SliceBuffer(copied))
	}
	return pieces, nil
}

// sending is gRPC's own reference to a tensor, which it may still be writing after the call has failed. It takes the place of
// a mem.BufferPool, since that is how the library says that it is done.
type sending struct{ payload.Ref }

func (*sending) Get(length int) *[]byte { return new(make([]byte, length)) }
func (s *sending) Put(*[]byte)          { s.Release() }
