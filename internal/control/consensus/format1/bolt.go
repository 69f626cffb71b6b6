package format1

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
)

// This file reads a bbolt database from its bytes. The library is no use on a file that may be damaged: it maps the file
// and trusts every offset, so damage makes it fault, panic or follow a cycle of pages until memory runs out.
//
// The file is made of pages. The first two each hold a meta record, and the one with the later transaction points to a
// B+tree of buckets. Each bucket is a B+tree too, or if it is small, a single leaf inside its parent's value.
const (
	boltMagic   = 0xED0CDAED
	pageHeader  = 16 // id, flags, count of elements, count of overflow pages
	metaSize    = 64 // magic, version, page size, flags, root bucket, free list, count of pages, transaction, checksum
	elementSize = 16 // a branch's: offset, key size, child. A leaf's: flags, offset, key size, value size
	bucketSize  = 16 // root page, sequence
	branchPage  = 1
	leafPage    = 2
)

// bbolt writes numbers in the host's byte order.
var host = binary.NativeEndian

var errPage = errors.New("a page is unreadable")

// Is reports whether a file starts as one of format 1 does.
func Is(file []byte) bool {
	return len(file) >= pageHeader+metaSize && host.Uint32(file[pageHeader:]) == boltMagic
}

type boltFile struct {
	data     []byte
	pageSize uint64
	visited  map[uint64]bool
}

// readBolt returns every bucket's values, by name and key.
func readBolt(file []byte) (map[string]map[string][]byte, error) {
	f := boltFile{data: file, visited: map[uint64]bool{}}
	var newest []byte
	for range 2 {
		meta, sum := span(file, f.pageSize+pageHeader, metaSize), fnv.New64a()
		if meta != nil {
			_, _ = sum.Write(meta[:metaSize-8]) // never fails
		}
		if meta == nil || sum.Sum64() != host.Uint64(meta[metaSize-8:]) {
			return nil, errors.New("a meta page is unreadable")
		}
		f.pageSize = uint64(host.Uint32(meta[8:]))
		if newest == nil || host.Uint64(meta[48:]) > host.Uint64(newest[48:]) {
			newest = meta
		}
	}
	if pages := host.Uint64(newest[40:]); f.pageSize == 0 || pages > uint64(len(file))/f.pageSize {
		return nil, fmt.Errorf("it ends before the last of its %d pages", pages)
	}
	roots, buckets := map[string][]byte{}, map[string]map[string][]byte{}
	if err := f.walk(f.page(host.Uint64(newest[16:])), roots); err != nil {
		return nil, err
	}
	for name, root := range roots {
		if len(root) < bucketSize {
			return nil, errPage
		}
		page := root[bucketSize:]
		if id := host.Uint64(root); id != 0 {
			page = f.page(id)
		}
		buckets[name] = map[string][]byte{}
		if err := f.walk(page, buckets[name]); err != nil {
			return nil, err
		}
	}
	return buckets, nil
}

// page returns a page with its overflow, or nil if that isn't in the file or has been returned before.
func (f *boltFile) page(id uint64) []byte {
	header := span(f.data, id*f.pageSize, pageHeader)
	if header == nil || host.Uint64(header) != id || f.visited[id] {
		return nil
	}
	f.visited[id] = true
	return span(f.data, id*f.pageSize, (1+uint64(host.Uint32(header[12:])))*f.pageSize)
}

// walk adds the values of the tree below a page.
func (f *boltFile) walk(page []byte, values map[string][]byte) error {
	if len(page) < pageHeader {
		return errPage
	}
	for i := range uint64(host.Uint16(page[10:])) {
		at := pageHeader + i*elementSize
		switch element, kind := span(page, at, elementSize), host.Uint16(page[8:]); {
		case element != nil && kind == branchPage:
			if err := f.walk(f.page(host.Uint64(element[8:])), values); err != nil {
				return err
			}
		case element != nil && kind == leafPage:
			keySize := uint64(host.Uint32(element[8:]))
			pair := span(page, at+uint64(host.Uint32(element[4:])), keySize+uint64(host.Uint32(element[12:])))
			if pair == nil {
				return errPage
			}
			values[string(pair[:keySize])] = pair[keySize:]
		default:
			return errPage
		}
	}
	return nil
}

// span returns size bytes from an offset, or nil if they aren't all there.
func span(data []byte, offset, size uint64) []byte {
	if have := uint64(len(data)); offset > have || size > have-offset {
		return nil
	}
	return data[offset : offset+size]
}
