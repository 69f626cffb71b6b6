package registrar

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"
)

// block is what a registrar gives its disk at the end of a turn. Each can be checked and used alone, so damage costs only the blocks
// that it touches.
type block struct {
	// stamp is the wall clock as it was written, and follows is the stamp of the block before, which shows any gap.
	stamp, follows time.Duration
	reaches        time.Duration // as Server.hasKeysFor
	hasAll         bool          // the registrar had caught up, in this run or an earlier one
	changes        []byte        // as table.changes
}

const (
	// blockMark starts a block, and names its format. Then come the CRC of the rest (4 bytes), the length of its changes (4), its
	// three times (8 each) and hasAll (1).
	blockMark   = "lks1"
	blockHeader = 37
	// A change is a key, its holder (4 bytes) and its age in ticks (2).
	changeBytes = keyBytes + numberBytes + 2
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// encode returns the block's bytes, in that buffer.
func (k block) encode(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint32(append(b[:0], blockMark...), 0), uint32(len(k.changes)))
	for _, t := range [...]time.Duration{k.stamp, k.follows, k.reaches} {
		b = le.AppendUint64(b, uint64(t))
	}
	b = append(append(b, flag(k.hasAll)), k.changes...)
	le.PutUint32(b[4:], crc32.Checksum(b[8:], castagnoli))
	return b
}

// soundBlocks returns the undamaged blocks of a file, newest first.
func soundBlocks(file []byte) (blocks []block) {
	for {
		at := bytes.Index(file, []byte(blockMark))
		if at < 0 || len(file)-at < blockHeader {
			slices.Reverse(blocks)
			return blocks
		}
		b := file[at:]
		end := blockHeader + int64(le.Uint32(b[8:]))
		if end > int64(len(b)) || (end-blockHeader)%changeBytes != 0 || le.Uint32(b[4:]) != crc32.Checksum(b[8:end], castagnoli) {
			file = b[len(blockMark):]
			continue
		}
		blocks, file = append(blocks, block{readTime(b[12:]), readTime(b[20:]), readTime(b[28:]), b[36] != 0, b[blockHeader:end]}), b[end:]
	}
}
