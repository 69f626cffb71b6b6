package registrar

import (
	"hash/crc32"
	"math/bits"

	"larkspur/internal/base/node/prefetch"
)

// A summary stands in for some files of a disk until those have been read (preview.go), in a seventh of their size. It is made from them
// alone, so losing it costs only time.
//
// It starts with a filter of their keys. Then comes their outline, which is a file with one block for each unbroken chain of theirs, and with
// no changes but each outlet's last state. It ends with the filter's multiplier (8 bytes) and size (8), summaryMark, and the CRC of all that (4).
const summaryMark, summaryTrailer = "lkf1", 24

// filter is a Bloom filter of hashes. A key has one bit in each word of one line, so it costs one cache miss.
type filter struct {
	lines      []byte
	multiplier uint64 // random, or a caller could choose keys that fill some lines
}

// With bitsPerKey, a filter seems to have one key in 4,000 that it lacks.
const bitsPerKey, lineBytes = 20, 64

// locate returns a hash's line, and six bits for each word of that.
func (f *filter) locate(hash uint64) (line *[lineBytes]byte, places uint64) {
	const golden = 0x9e3779b97f4a7c15
	index, rest := bits.Mul64(hash*f.multiplier, uint64(len(f.lines)/lineBytes))
	return (*[lineBytes]byte)(f.lines[index*lineBytes:]), (rest ^ rest>>32) * golden >> 16
}

func (f *filter) warm(hashes []uint64) {
	for _, hash := range hashes {
		line, _ := f.locate(hash)
		prefetch.Value(line)
	}
}

func (f *filter) add(hashes []uint64) {
	f.warm(hashes)
	for _, hash := range hashes {
		line, places := f.locate(hash)
		for at := 0; at < lineBytes; at, places = at+8, places>>6 {
			le.PutUint64(line[at:], le.Uint64(line[at:])|1<<(places&63))
		}
	}
}

func (f *filter) mayHave(hash uint64) bool {
	line, places := f.locate(hash)
	has := func(word int) uint64 { return le.Uint64(line[8*word:]) >> (places >> (6 * word) & 63) }
	return has(0)&has(1)&has(2)&1 != 0 && has(3)&has(4)&has(5)&has(6)&has(7)&1 != 0 // the first three end nearly every search
}

type summary struct {
	filter  filter
	outline []block // newest first
}

// Summarize reads some files that follow each other, newest first, and returns their summary. The seed must be random. It may run on any goroutine.
func Summarize(files []File, seed uint64) []byte {
	const usualOutline = 1 << 12 // bytes
	var size int64
	for _, f := range files {
		size += f.Size
	}
	size = (size/changeBytes*bitsPerKey/8/lineBytes + 1) * lineBytes
	s := summary{filter: filter{make([]byte, size, size+size/64+usualOutline), seed | 1}}
	var file []byte
	var blocks []block
	stated := map[uint64]bool{}
	for _, f := range files {
		file = f.Read(file)
		blocks = soundBlocks(blocks, file)
		for i := range blocks {
			s.add(&blocks[i], stated)
		}
	}
	b := s.filter.lines
	for i := range s.outline {
		b = append(b, s.outline[len(s.outline)-1-i].encode(nil)...)
	}
	b = append(le.AppendUint64(le.AppendUint64(b, s.filter.multiplier), uint64(size)), summaryMark...)
	return le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// add takes the next older block. stated has the outlets whose state the outline has.
func (s *summary) add(k *block, stated map[uint64]bool) {
	if n := len(s.outline); n == 0 || k.stamp != s.outline[n-1].follows {
		s.outline = append(s.outline, block{stamp: k.stamp, lag: k.lag, reaches: k.reaches})
	}
	chain := &s.outline[len(s.outline)-1]
	chain.follows, chain.followsLag, chain.high = k.follows, k.followsLag, max(chain.high, k.high)
	hashes := make([]uint64, 0, warmKeys)
	for at := len(k.changes) - changeBytes; at >= 0; at -= changeBytes {
		if le.Uint16(k.changes[at+keyBytes+numberBytes:]) != markLabel {
			hashes = append(hashes, le.Uint64(k.changes[at:]))
		} else if mark, kind, _ := k.change(at); kind == markState && !stated[mark.Hash] && at >= stateMarks*changeBytes {
			stated[mark.Hash], chain.changes = true, append(chain.changes, k.changes[at-stateMarks*changeBytes:at+changeBytes]...)
		}
		if len(hashes) == warmKeys || at == 0 {
			s.filter.add(hashes)
			hashes = hashes[:0]
		}
	}
}

// IsSummary reports whether those are the undamaged bytes of one.
func IsSummary(b []byte) bool {
	end := len(b) - summaryTrailer
	if end < 0 || string(b[end+16:end+20]) != summaryMark || le.Uint32(b[end+20:]) != crc32.Checksum(b[:end+20], castagnoli) {
		return false
	}
	size := le.Uint64(b[end+8:])
	return size > 0 && size <= uint64(end) && size%lineBytes == 0
}

// openSummary takes the bytes of one that is undamaged.
func openSummary(b []byte) summary {
	end := len(b) - summaryTrailer
	size := le.Uint64(b[end+8:])
	return summary{filter{b[:size], le.Uint64(b[end:])}, soundBlocks(nil, b[size:end])}
}
