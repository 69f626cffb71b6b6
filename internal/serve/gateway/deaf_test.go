package gateway_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/calm"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // pooled buffers survive one
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc + m.StackInuse)
}

// A stock client sends for as long as it can, and reads nothing.
func TestClientThatStopsReadingCostsBoundedMemoryAndTime(t *testing.T) {
	long.Test(t)
	bubble.Test(t, sendAndNeverRead) // not in parallel, since it measures the heap
}

func sendAndNeverRead(t *testing.T) {
	const products, most = 2000, 48 << 20
	const underWay = 256<<10/products + 1 // queries that the window has room for
	d := start(t, tiny.Options{}).Dispatchers[0]
	// A fixed window keeps the client's own buffers out of the count.
	conn, err := bubble.NewChannel(t, d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithInitialWindowSize(64<<10))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	stream, err := pb.NewGRPCInferenceServiceClient(conn).ModelStreamInfer(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	request := message("")
	request.Inputs[1].Shape[0], request.Inputs[1].Contents.Uint64Contents = products, make([]uint64, products)
	before := liveBytes()
	var sender sync.WaitGroup
	sender.Go(func() {
		for stream.Send(request) == nil {
			time.Sleep(100 * time.Microsecond)
		}
	})

	tiny.Eventually(t, "unread answers count as open", func() bool { open, _ := d.Gateway.Load(); return open >= 1024 })
	time.Sleep(3 * time.Second)
	open, _ := d.Gateway.Load()
	if open < 1024 || open > 1024+underWay || liveBytes()-before > most {
		t.Errorf("%d queries are open, and memory has grown by %d MiB", open, (liveBytes()-before)>>20)
	}
	expect(t, d, inferPath, body("", 0), 200, scores)
	calm.Within(t, gateway.TransferTimeout, "the answers are dropped", func() bool { open, held := d.Gateway.Load(); return open == 0 && held == 0 })
	for err == nil {
		_, err = stream.Recv()
	}
	sender.Wait()
	if status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}
}
