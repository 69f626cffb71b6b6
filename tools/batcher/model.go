package main

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

const (
	name, version = "ranker", "1"
	path          = "/v2/models/" + name

	instances, largestBatch = 2, 16384
	// A batch takes fixedTime, and up to rowsTime more.
	fixedTime, rowsTime = 600 * time.Microsecond, 3 * time.Millisecond

	idBytes, floatBytes = 8, 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// model is safe for concurrent use.
type model struct {
	oip.Metadata
	features int

	mu      sync.Mutex
	arrived sync.Cond
	waiting []call
}

type call struct {
	rows int
	done chan struct{}
}

func newModel(features int) *model {
	m := &model{features: features, Metadata: oip.Metadata{Name: name, Versions: []string{version}, Platform: "none"}}
	m.Inputs = []tensor.Spec{{Name: "products", Datatype: oip.Int64, Shape: []int64{-1}}}
	if features > 0 {
		m.Inputs = append(m.Inputs, tensor.Spec{Name: "features", Datatype: oip.Float32, Shape: []int64{-1, int64(features)}})
	}
	m.Outputs = []tensor.Spec{{Name: "scores", Datatype: oip.Float32, Shape: []int64{-1}}}
	m.arrived.L = &m.mu
	for range instances {
		go m.runInstance()
	}
	return m
}

// runInstance sleeps in the kernel, since the runtime's timers can be a millisecond late.
func (m *model) runInstance() {
	runtime.LockOSThread()
	for {
		batch, rows := m.nextBatch()
		left := unix.NsecToTimespec(int64(fixedTime + rowsTime*time.Duration(rows)/largestBatch))
		for unix.Nanosleep(&left, &left) == unix.EINTR { //nolint:revive // it only waits
		}
		for _, c := range batch {
			close(c.done)
		}
	}
}

// nextBatch waits for a call, and returns as many as fit in a batch.
func (m *model) nextBatch() (batch []call, rows int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.waiting) == 0 {
		m.arrived.Wait()
	}
	n := 0
	for ; n < len(m.waiting) && rows+m.waiting[n].rows <= largestBatch; n++ {
		rows += m.waiting[n].rows
	}
	batch, m.waiting = slices.Clone(m.waiting[:n]), slices.Delete(m.waiting, 0, n)
	return batch, rows
}

func (m *model) infer(r *oip.Request) (*oip.Response, error) {
	var ids, features []byte
	if t := tensor.Find(r.Inputs, "products"); t != nil {
		ids = t.Raw
	}
	if t := tensor.Find(r.Inputs, "features"); t != nil {
		features = t.Raw
	}
	rows, width := len(ids)/idBytes, floatBytes*m.features
	if rows < 1 || rows > largestBatch || len(features) != rows*width {
		return nil, fmt.Errorf("a call needs 1 to %d INT64 products, and %d FP32 features for each", largestBatch, m.features)
	}
	scores := make([]byte, 0, floatBytes*rows)
	for i := range rows {
		sum := crc32.Update(binary.LittleEndian.Uint32(ids[idBytes*i:]), castagnoli, features[width*i:][:width])
		scores = binary.LittleEndian.AppendUint32(scores, math.Float32bits(float32(uint16(sum))))
	}
	c := call{rows, make(chan struct{})}
	m.mu.Lock()
	m.waiting = append(m.waiting, c)
	m.mu.Unlock()
	m.arrived.Signal()
	<-c.done
	output := oip.Tensor{Name: "scores", Datatype: oip.Float32, Shape: []int64{int64(rows)}, Raw: scores}
	return &oip.Response{Model: name, Version: version, ID: r.ID, Outputs: []oip.Tensor{output}}, nil
}
