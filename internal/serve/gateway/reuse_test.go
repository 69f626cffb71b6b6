package gateway_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/virtual/bubble"
)

// dawdler is an echo that takes up to 20 ms.
type dawdler struct{ echo }

func (d *dawdler) Start(j *gateway.Job) {
	wait := time.Duration(d.loop.Rand().Int64N(int64(20 * time.Millisecond)))
	d.loop.NewTimer(func() { d.echo.Start(j) }).Set(d.loop.Now() + wait)
}

// A call that is cancelled ends before its job does. If its records were reused then, that job would answer another's call.
func TestEachCallGetsItsOwnAnswerAmongCancelledOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const calls = 400
		conn := dial(t, before(t, func(loop node.Env) gateway.Backend { return &dawdler{echo{padder{loop: loop}}} }).GRPC)
		_, _ = io.WriteString(conn, http2.ClientPreface)
		framer, random, awaited := http2.NewFramer(conn, conn), rand.New(rand.NewPCG(1, 1)), map[uint32]bool{}
		_ = framer.WriteSettings()
		for stream := uint32(1); stream < 2*calls; stream += 2 {
			request := rawMessage()
			request.Id = strconv.Itoa(int(stream))
			binary.LittleEndian.PutUint32(request.GetRawInputContents()[1], stream)
			writeMessage(framer, stream, request)
			if random.IntN(3) == 0 {
				_ = framer.WriteRSTStream(stream, http2.ErrCodeCancel)
			} else {
				awaited[stream] = true
			}
			time.Sleep(time.Millisecond)
		}
		for len(awaited) > 0 {
			data, ok := orPanic(framer.ReadFrame()).(*http2.DataFrame)
			if !ok || len(data.Data()) <= 5 {
				continue
			}
			var answer pb.ModelInferResponse
			if err := proto.Unmarshal(data.Data()[5:], &answer); err != nil {
				t.Fatal(err)
			}
			scores := binary.LittleEndian.AppendUint32(nil, data.StreamID)
			if answer.GetId() != strconv.Itoa(int(data.StreamID)) || !bytes.Equal(answer.GetRawOutputContents()[0], scores) {
				t.Fatalf("stream %d got %v", data.StreamID, &answer)
			}
			delete(awaited, data.StreamID)
		}
	})
}
