package gateway

import (
	"bytes"
	"cmp"
	"io"
	"time"
)

// A front decodes the bodies that take it about a millisecond at most. The others wait for their turns at the decoders.

const (
	// slowestInflation is for each compressed byte, and slowestDecoding for each plain one. Empty deflate blocks take that long.
	slowestInflation, slowestDecoding = 70 * time.Nanosecond, 30 * time.Nanosecond
	// lightCompressedBytes are the most that a front inflates.
	lightCompressedBytes = 16 << 10
	// In the decoders' queue, inflating a byte counts as decoding inflationFactor.
	inflationFactor = 12
	// Up to slightTextBytes take less time to decode than to give to a decoder.
	slightTextBytes = 2 << 10
	// A body is decoded late if that takes over 1/lateDecodeDivisor of its deadline.
	lateDecodeDivisor = 4
)

// decodeHere decodes the job's body, which came at that time, if it is light. Its sender pays for the time whatever comes of it.
func (f *front) decodeHere(j *Job, encoding string, since time.Time) bool {
	size := time.Duration(j.request.meter.length)
	body, light := f.lightBody(j, encoding)
	most := time.Duration(len(body)) * slowestDecoding
	if encoding != "" {
		most += size * slowestInflation
	}
	if light {
		j.decode(body, nil)
	}
	switch {
	case !light || j.request.failure != nil || j.Shed != nil:
		j.conn.spend(min(f.g.since(since), most))
		return light
	case encoding != "":
		j.request.text += inflationFactor * j.request.meter.length
	}
	if j.request.text > slightTextBytes && j.Query.Deadline > f.g.state.Load().usualDeadline() {
		f.decoded[j.tenant] += f.g.since(since)
	}
	return true
}

// hasHadItsTurn reports whether decoding the tenant's patient queries has taken a whole turn's time in this turn. The gate lets a large
// burst of those in, but decoding them holds up the front as long as any others.
func (f *front) hasHadItsTurn(t *tenant) bool {
	return len(f.decoded) > 0 && f.decoded[t] > f.gate.TurnLength()/2
}

// decodeElsewhere submits a job once a goroutine has decoded its body. While a tenant's bodies take over 1/lateDecodeDivisor of their
// deadlines for that, take lets only one of them wait for a decoder.
func (f *front) decodeElsewhere(j *Job, encoding string, since time.Time) {
	j.tenant.undecoded.Add(1)
	f.loop.Go(func() {
		f.g.decodeLarge(j, encoding)
		j.decoding = f.g.since(since)
		j.tenant.undecoded.Add(-1)
		if j.request.failure == nil && j.Shed == nil {
			j.tenant.decodedLate.Store(j.decoding > j.Query.Deadline/lateDecodeDivisor)
		}
	}, func() { f.submit(j) })
}

const causeNoDecoder = "too many large requests wait to be decoded"

func (f *front) refuseUndecoded(j *Job, encoding, cause string, since time.Time) {
	j.tenant.refused.Add(1)
	j.decode(startOf(j.request.meter.first, encoding), unavailable.because(cause))
	j.conn.spend(min(f.g.since(since), lightCompressedBytes*slowestInflation))
}

// lightBody returns a body, decompressed, unless decoding it could take long enough to make other queries late. It is valid
// until the next call.
func (f *front) lightBody(j *Job, encoding string) (body []byte, light bool) {
	m := &j.request.meter
	switch {
	case m.rest != nil, m.length > lightBytes:
		return nil, false
	case encoding != "" && m.length > lightCompressedBytes:
		return nil, false
	case f.hasHadItsTurn(j.tenant) && (encoding != "" || j.request.caller.text(m.first) > slightTextBytes):
		return nil, false
	case m.length > pieceBytes:
		return m.first, j.request.caller.text(m.first) <= pieceBytes
	case encoding == "":
		return m.first, true
	}
	f.inflated.Reset()
	source, err := inflate(bytes.NewReader(m.first), encoding)
	if err == nil {
		_, err = f.inflated.ReadFrom(io.LimitReader(source, pieceBytes))
	}
	return f.inflated.Bytes(), err == nil && f.inflated.Len() < pieceBytes
}

// maxDecoderWait is about as long as one core takes to decode all the bodies that MaxHeldBytes has room for.
const maxDecoderWait = 2 * time.Second

// decodeLarge runs on a goroutine of its own. A compressed body takes two turns, since only the first shows its size.
func (g *Gateway) decodeLarge(j *Job, encoding string) {
	m, until := &j.request.meter, g.now().Add(maxDecoderWait)
	size, f := int(m.length), unavailable.because(causeNoDecoder)
	if encoding == "" {
		if !g.decoders.run(j.tenant, size, until, func() { j.decode(m.assemble("")) }) {
			j.decode(m.first, f)
		}
		return
	}
	var body []byte
	g.decoders.run(j.tenant, inflationFactor*size, until, func() { body, f = m.assemble(encoding) })
	if f == nil && g.decoders.run(j.tenant, len(body), until, func() { j.decode(body, nil) }) {
		return
	}
	if len(body) == 0 {
		body = startOf(m.first, encoding)
	}
	j.decode(body, cmp.Or(f, unavailable.because(causeNoDecoder)))
}

// startOf returns the start of a body, which has its ID, from the first bytes that came of it.
func startOf(first []byte, encoding string) []byte {
	if encoding == "" {
		return first
	}
	source, err := inflate(bytes.NewReader(first[:min(len(first), lightCompressedBytes)]), encoding)
	if err != nil {
		return nil
	}
	start, _ := io.ReadAll(io.LimitReader(source, firstBufferBytes)) // it is cut short, and what came before that will do
	return start
}
