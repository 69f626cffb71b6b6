package oipbackend_test

import (
	"fmt"
	"strings"
	"testing"

	"larkspur/lab/mocktriton"
)

func TestANewWorkerUnloadsWhatAnEarlierOneLeftAndNothingElse(t *testing.T) {
	t.Parallel()
	for _, c := range [][2]string{{"http", apart}, {"grpc", apart}, {"http", numbered}} {
		runInVirtualTime(t, c[0]+" "+c[1], func(t *testing.T) {
			b := newSharedBox(t, c[0], c[1], mocktriton.Options{})
			b.put("a", 2, mocktriton.Weights{})
			b.must(b.Repository.Configure("a", mocktriton.Config{Policy: mocktriton.Policy{All: new(struct{})}}))
			b.must(b.Repository.Put("a-tokenizer", 1, mocktriton.Weights{}))
			left := map[string][]string{apart: {"a-1", "a-2", "b-1"}, numbered: {"a", "b"}}[c[1]]
			for _, name := range append(left, "a-tokenizer") {
				b.must(b.Load(name, ""))
			}
			b.order("a/2", "c/1")
			b.awaitAnswers("a/2", "c/1")
			if index := b.Index(); len(index) != 3 || !strings.Contains(fmt.Sprint(index), "a-tokenizer") {
				t.Errorf("the server has %v", index)
			}
		})
	}
}
