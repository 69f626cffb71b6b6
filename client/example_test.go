package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"larkspur/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Addrs: []string{"127.0.0.1:7100"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	r, err := c.Score(ctx, client.Query{ID: client.NewID(), Shopper: 42, Products: []uint64{1, 2, 3}, Deadline: 60 * time.Millisecond})
	switch {
	case err == nil:
		fmt.Println(r.Scores)
	case errors.Is(err, client.ErrOverloaded), errors.Is(err, client.ErrDeadlineExceeded):
		fmt.Println("refused: show the products unranked")
	default:
		fmt.Println(err)
	}
}
