package buffer_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/buffer"
)

func TestRowsAndAnswersKeepTheirBytesAndGiveAllMemoryBack(t *testing.T) {
	type query struct {
		rows   buffer.Rows
		answer buffer.Answer
		sent   []byte // its IDs, and also its scores
		bytes  int
	}
	source := rand.NewChaCha8([32]byte{})
	random, model := rand.New(source), &wire.Model{Name: "m"}
	var pool buffer.Pool
	queries := make([]query, 20)
	finish := func(q *query) {
		if q.sent == nil {
			return
		}
		var tail wire.Rows
		count := len(q.sent) / 8
		q.rows.Slice(&tail, count/2, count-count/2)
		if !bytes.Equal(tail.IDs, q.sent[count/2*8:]) || !bytes.Equal(q.answer.Scores(), q.sent) || q.answer.Size() != 2*len(q.sent) {
			t.Fatalf("a query of %d products has another's bytes", count)
		}
		if freed := q.rows.Drop(&pool); freed != q.bytes {
			t.Fatalf("rows took %d bytes, and gave %d back", q.bytes, freed)
		}
		q.answer.Drop(&pool)
	}
	for range 2000 {
		q, count := &queries[random.IntN(len(queries))], 1+random.IntN(wire.MaxProducts>>random.IntN(10))
		finish(q)
		q.sent = make([]byte, 8*count)
		_, _ = source.Read(q.sent)
		lent := wire.Rows{Count: count, Format: wire.Format{IDBytes: 8}, IDs: bytes.Clone(q.sent)}
		q.bytes = q.rows.Keep(&pool, &lent)
		clear(lent.IDs)
		q.answer.Score(&pool, model, count, len(q.sent), q.sent[count:]) // the later part comes first
		q.answer.Score(&pool, model, 0, len(q.sent), q.sent[:count])
		q.answer.Extend(&pool, model, payload.Copy(q.sent))
	}
	for i := range queries {
		finish(&queries[i])
	}
	if pool.Bytes() != 0 {
		t.Errorf("%d bytes still count as in use", pool.Bytes())
	}
}
