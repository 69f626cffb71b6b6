package store

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"larkspur/internal/base/sets"
	"larkspur/internal/control/scale"
)

// A thousand models learn 24 million loads, which take seconds to read or write as JSON, and a controller that starts does that several
// times. So a snapshot has them in one string of base64, which the JSON library never sees. For each stream in order of name, and each
// of its three series, that has a count and then the loads, all in 32 bits with the lowest byte first.

const loadsKey = `,"(loads)":"`

var errLoads = errors.New("reading the saved configuration: its learnt loads are cut short")

// eachSeries lets visit change every series.
func eachSeries(learnt map[string]scale.Memory, visit func(*scale.Series)) {
	for _, stream := range sets.Sorted(learnt) {
		m := learnt[stream]
		visit(&m.Recent)
		visit(&m.Fine)
		visit(&m.Coarse)
		learnt[stream] = m
	}
}

func (snap snapshot) encode() []byte {
	if len(snap.Learnt) == 0 {
		return Encode(snap)
	}
	snap.Learnt = maps.Clone(snap.Learnt)
	words := 0
	eachSeries(snap.Learnt, func(s *scale.Series) { words += 1 + len(s.Loads) })
	loads := make([]byte, 0, 4*words)
	eachSeries(snap.Learnt, func(s *scale.Series) {
		loads = binary.LittleEndian.AppendUint32(loads, uint32(len(s.Loads)))
		for _, load := range s.Loads {
			loads = binary.LittleEndian.AppendUint32(loads, math.Float32bits(load))
		}
		s.Loads = nil
	})
	data := append(bytes.TrimSuffix(Encode(snap), []byte("}")), loadsKey...)
	data = slices.Grow(data, base64.StdEncoding.EncodedLen(len(loads))+len(`"}`))
	return append(base64.StdEncoding.AppendEncode(data, loads), `"}`...)
}

func (snap *snapshot) decode(data []byte) error {
	before, after, packed := bytes.Cut(data, []byte(loadsKey))
	if !packed {
		return decode(data, snap, &snap.Format)
	}
	text, after, _ := bytes.Cut(after, []byte(`"`))
	loads, err := base64.StdEncoding.AppendDecode(nil, text)
	if err := errors.Join(decode(slices.Concat(before, after), snap, &snap.Format), err); err != nil {
		return err
	}
	eachSeries(snap.Learnt, func(s *scale.Series) {
		if len(loads) < 4 || int(binary.LittleEndian.Uint32(loads)) >= len(loads)/4 {
			err = errLoads
			return
		}
		if count := binary.LittleEndian.Uint32(loads); count > 0 {
			s.Loads = make([]float32, count)
		} else {
			s.Loads = nil
		}
		for i := range s.Loads {
			s.Loads[i] = math.Float32frombits(binary.LittleEndian.Uint32(loads[4+4*i:]))
		}
		loads = loads[4+4*len(s.Loads):]
	})
	return err
}
