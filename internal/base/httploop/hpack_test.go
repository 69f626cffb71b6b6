package httploop

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"
)

// blockEnd parts the blocks of one connection, in a fuzzed input.
var blockEnd = []byte("\xff\xff\xff\xff\xff\xff")

func FuzzBlocksAreDecodedAsTheLibraryDecodesThem(f *testing.F) {
	const longest = 5000
	for seed := range uint64(30) {
		var all bytes.Buffer
		random, encoder := rand.New(rand.NewPCG(seed, 1)), hpack.NewEncoder(&all)
		for range 1 + 4*seed {
			if random.IntN(10) == 0 {
				encoder.SetMaxDynamicTableSize(uint32(random.IntN(tableBytes + 1)))
			}
			for range 1 + random.IntN(6) {
				name := []string{":path", ":method", "te", "grpc-timeout", "own", ""}[random.IntN(6)]
				value := strings.Repeat([]string{"a", "\xf0", fmt.Sprint(random.IntN(9))}[random.IntN(3)], random.IntN(5)<<random.IntN(11))
				_ = encoder.WriteField(Field{Name: name, Value: value, Sensitive: random.IntN(8) == 0})
			}
			all.Write(blockEnd)
		}
		f.Add(bytes.Clone(all.Bytes()))
		all.Bytes()[random.IntN(all.Len())] ^= 1 << random.IntN(8)
		f.Add(all.Bytes())
	}
	f.Fuzz(func(t *testing.T, blocks []byte) {
		table, library := headerTable{most: tableBytes}, hpack.NewDecoder(tableBytes, nil)
		library.SetMaxStringLength(longest)
		for encoded := range bytes.SplitSeq(blocks, blockEnd) {
			b := block{room: math.MaxInt}
			ok := table.decode(encoded, longest, &b)
			want, err := library.DecodeFull(encoded)
			switch resizes := len(encoded) > 0 && encoded[0]&0xe0 == 0x20; {
			case err != nil && ok && !resizes: // the library takes only one change of size, where RFC 7541 allows two
				t.Fatalf("%q was taken, and the library says: %v", encoded, err)
			case err != nil, !ok && bytes.Contains(encoded, []byte{0x80}): // a number may be padded with those for longer
				return
			case !ok || !slices.EqualFunc(b.fields, want, func(a, b Field) bool { return a.Name == b.Name && a.Value == b.Value }):
				t.Fatalf("%q gave %v and %v, and the library %v", encoded, b.fields, ok, want)
			case len(table.entries) > 2*tableBytes/32+1:
				t.Fatalf("the table holds %d entries", len(table.entries))
			}
		}
	})
}
