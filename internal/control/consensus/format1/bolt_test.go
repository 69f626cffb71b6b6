package format1

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	bolt "go.etcd.io/bbolt"
	"pgregory.net/rapid"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestReadBoltAgreesWithTheLibrary(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		path := filepath.Join(t.TempDir(), "raft.db")
		db, err := bolt.Open(path, 0o600, &bolt.Options{NoSync: true, NoGrowSync: true, PageSize: rapid.SampledFrom([]int{1024, 4096, 16384}).Draw(r, "page")})
		check(t, err)
		want, draw := map[string]map[string][]byte{"log": {}}, rand.New(rand.NewPCG(rapid.Uint64().Draw(r, "seed"), 0))
		for range rapid.IntRange(1, 4).Draw(r, "transactions") {
			check(t, db.Update(func(tx *bolt.Tx) error {
				b, err := tx.CreateBucketIfNotExists([]byte("log"))
				for range draw.IntN(1 << draw.IntN(10)) {
					key, value := []byte{byte(draw.IntN(2)), byte(draw.Uint32())}, bytes.Repeat([]byte{byte(draw.Uint32())}, 1+draw.IntN(1<<draw.IntN(15)))
					if draw.IntN(4) == 0 {
						delete(want["log"], string(key))
						err = errors.Join(err, b.Delete(key))
					} else {
						want["log"][string(key)] = value
						err = errors.Join(err, b.Put(key, value))
					}
				}
				return err
			}))
		}
		file, err := os.ReadFile(path)
		check(t, err, db.Close())
		if got, err := readBolt(file); err != nil || !reflect.DeepEqual(got, want) {
			r.Fatalf("got %d values, want %d: %v", len(got["log"]), len(want["log"]), err)
		}
	})
}
