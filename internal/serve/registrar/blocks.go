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
	// stamp is the folder's clock as it was written, and follows is the stamp of the block before, which shows any gap.
	stamp, follows time.Duration
	// lag and followsLag are how far the wall clock was ahead of those, in whole milliseconds. The header has the sums, for earlier releases.
	lag, followsLag time.Duration
	reaches         time.Duration // as Server.hasKeysFor
	hasAll          bool          // the registrar had caught up, in this run or an earlier one
	high            birth         // as births.high
	proof           []byte        // as proof.append, or empty
	changes         []byte        // as table.changes
	isEarly         bool          // release 0.6.0 or an earlier one wrote it
}

// Release 0.6.0 must find every ID here, or going back to it would answer some again. So the format is still that one's. What has been added
// since goes in changes that it skips, as too old to matter. Only the keys that are mere fingerprints are lost on it.
const (
	// A block starts with blockMark. Then come the CRC of the rest (4 bytes), the length of its changes (4), its three times (8 each)
	// and hasAll (1). Unless it is early, its changes start with a markBlock, the markData that have its proof, and a markLags unless both are 0.
	blockMark   = "lks1"
	blockHeader = 37
	// A change is a key, its holder (4 bytes) and its label (2).
	changeBytes = keyBytes + numberBytes + 2
)

// label is a key's kind and its age in ticks, on the disk and in a copy. An early block has only plain keys, and no age that reaches the kind's bits.
type label uint16

// kind is the top two bits of a label.
type kind uint16

const (
	plainKey kind = iota << 14
	timedKey
	oldKey // only its fingerprint is known
	kindMask
)

func (k kind) at(age int) label { return label(k) | label(age) }

func (l label) kind() kind { return kind(l) & kindMask }

func (l label) age() int { return int(l &^ label(kindMask)) }

// timedOnDisk stands for the label of a timed key, whose age is its block's. Release 0.6.0 takes it for a plain key of about that age.
const timedOnDisk label = 1

func appendChange(b []byte, key Key, h holder, l label) []byte {
	if l.kind() == timedKey {
		l = timedOnDisk
	} else if l == timedOnDisk {
		l = 0
	}
	b = le.AppendUint32(le.AppendUint64(b, key.Hash), key.Rest)
	return le.AppendUint16(le.AppendUint32(b, uint32(h)), uint16(l))
}

// change returns the one at that offset.
func (k *block) change(at int) (Key, holder, label) {
	b := k.changes[at:]
	l := label(le.Uint16(b[keyBytes+numberBytes:]))
	if l == timedOnDisk && !k.isEarly {
		l = timedKey.at(0)
	}
	return readKey(b), holder(le.Uint32(b[keyBytes:])), l
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// encode returns the block's bytes, in that buffer.
func (k block) encode(b []byte) []byte {
	b = le.AppendUint64(append(b[:0], blockMark...), 0)
	for _, t := range [...]time.Duration{k.stamp + k.lag, k.follows + k.followsLag, k.reaches} {
		b = le.AppendUint64(b, uint64(t))
	}
	b = appendChange(append(b, flag(k.hasAll)), Key{uint64(len(k.proof)), uint32(k.high)}, markBlock, markLabel)
	for some := range slices.Chunk(k.proof, keyBytes) {
		var data [keyBytes]byte
		copy(data[:], some)
		b = appendChange(b, readKey(data[:]), markData, markLabel)
	}
	if lag, before := uint64(k.lag.Milliseconds()), uint64(k.followsLag.Milliseconds()); lag|before != 0 {
		b = appendChange(b, Key{lag<<16 | before>>32&0xffff, uint32(before)}, markLags, markLabel)
	}
	b = append(b, k.changes...)
	le.PutUint32(b[8:], uint32(len(b)-blockHeader))
	le.PutUint32(b[4:], crc32.Checksum(b[8:], castagnoli))
	return b
}

// readBlock returns the block that b starts with, and its size. That is 0 unless it is sound.
func readBlock(b []byte) (k block, size int) {
	if len(b) < blockHeader {
		return k, 0
	}
	changes := int64(le.Uint32(b[8:]))
	end := blockHeader + changes
	if end > int64(len(b)) || changes%changeBytes != 0 || le.Uint32(b[4:]) != crc32.Checksum(b[8:end], castagnoli) {
		return k, 0
	}
	k = block{stamp: readTime(b[12:]), follows: readTime(b[20:]), reaches: readTime(b[28:]), hasAll: b[36] != 0, changes: b[blockHeader:end], isEarly: true}
	if changes == 0 {
		return k, int(end)
	}
	if mark, h, l := k.change(0); h == markBlock && l == markLabel {
		k.isEarly, k.high, k.changes = false, birth(mark.Rest), k.changes[changeBytes:]
		for left := mark.Hash; left > 0 && len(k.changes) > 0; left -= min(left, keyBytes) {
			k.proof, k.changes = append(k.proof, k.changes[:min(left, keyBytes)]...), k.changes[changeBytes:]
		}
		k.readLags()
	}
	return k, int(end)
}

// readLags takes a markLags off the front of the changes, if there is one.
func (k *block) readLags() {
	if len(k.changes) == 0 {
		return
	}
	if mark, h, l := k.change(0); h == markLags && l == markLabel {
		k.lag = time.Duration(int64(mark.Hash)>>16) * time.Millisecond
		k.followsLag = time.Duration(int64(int16(mark.Hash))<<32|int64(mark.Rest)) * time.Millisecond
		k.stamp, k.follows, k.changes = k.stamp-k.lag, k.follows-k.followsLag, k.changes[changeBytes:]
	}
}

// soundBlocks returns the undamaged blocks of a file, newest first, in that buffer.
func soundBlocks(blocks []block, file []byte) []block {
	for blocks = blocks[:0]; ; {
		at := bytes.Index(file, []byte(blockMark))
		if at < 0 {
			slices.Reverse(blocks)
			return blocks
		}
		k, size := readBlock(file[at:])
		if size > 0 {
			blocks = append(blocks, k)
		}
		file = file[at+max(size, len(blockMark)):]
	}
}
