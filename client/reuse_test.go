package client_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"larkspur/client"
	"larkspur/lab/tiny"
)

func TestACallerMayReuseItsSlicesOnceACallReturns(t *testing.T) {
	conn, random := dial(t, tiny.Start(t, tiny.Options{}), client.Config{}), rand.New(rand.NewPCG(1, 1))
	const mostProducts, features = 200, 32
	products, values := make([]uint64, mostProducts), make([]float32, mostProducts*features)
	var open sync.WaitGroup
	for round := range 40 {
		n := 1 + random.IntN(mostProducts)
		for i := range products {
			products[i] = random.Uint64() >> (round % 2 * 32)
		}
		for i := range values {
			values[i] = random.Float32()
		}
		q := client.Query{Shopper: 1, Products: products[:n], Features: values[:n*features]}
		asSent := client.Query{Shopper: 1, Products: slices.Clone(q.Products), Features: slices.Clone(q.Features)}
		open.Add(1)
		err := conn.Go(t.Context(), q, func(r client.Result, err error) {
			checkScores(t, asSent, r, err)
			open.Done()
		})
		if err != nil {
			t.Fatal(err)
		}
		clear(products)
		clear(values)
	}
	open.Wait()
}
