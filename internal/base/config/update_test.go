package config

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
)

// Each step adds, changes, reorders or removes pipelines. One in five is sent whole, as after a new connection.
func TestUpdatesCarryEveryChangeOfThePipelines(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 1))
	var sent, received *Snapshot
	for version := range uint64(500) {
		next := &Snapshot{Version: version + 1}
		for _, i := range draw.Perm(4)[:draw.IntN(5)] {
			stages := []Stage{{Model: "light", Share: 0.5}, {Model: "heavy", Best: 9, Least: draw.IntN(2), Share: 0.5}}
			next.Pipelines = append(next.Pipelines, Pipeline{Name: "abcd"[i : i+1], Stages: stages[:1+draw.IntN(2)], TopK: draw.IntN(2)})
		}
		if draw.IntN(5) == 0 {
			sent = nil
		}
		text, err := json.Marshal(next.Since(sent))
		var u Update
		if err == nil {
			err = json.Unmarshal(text, &u)
		}
		if err == nil {
			received, err = u.Apply(received)
		}
		if err != nil {
			t.Fatal(err)
		}
		if got, want := received.Pipelines, next.Pipelines; len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
			t.Fatalf("version %d arrives with %+v, and has %+v", next.Version, got, want)
		}
		if idle := next.Since(next); idle.Pipelines != nil || !reflect.ValueOf(idle.Piped).IsZero() {
			t.Fatalf("pipelines that haven't changed are sent as %+v and %+v", idle.Pipelines, idle.Piped)
		}
		sent = next
	}
}
