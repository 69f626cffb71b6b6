package rollout

import (
	"cmp"

	"larkspur/internal/base/catalog"
)

// BytesOf returns what a version's queries carry.
func (m *Model) BytesOf(v *Version) catalog.Bytes { return *cmp.Or(v.Bytes, &m.Bytes) }

// SetBytes says what the queries of all its versions carry.
func (m *Model) SetBytes(b catalog.Bytes) {
	m.Bytes = b
	for i := range m.Versions {
		m.Versions[i].Bytes = nil
	}
}

// SetBytesOf says what one version's queries carry. The others still carry what they did.
func (m *Model) SetBytesOf(v *Version, b catalog.Bytes) {
	if v.Bytes == nil && b == m.Bytes {
		return
	}
	for i := range m.Versions {
		m.Versions[i].Bytes = new(m.BytesOf(&m.Versions[i]))
	}
	v.Bytes, m.Bytes = &b, mostOf(m.Bytes, b)
}

// BytesInUse returns the most that any version carries, of those that aren't dormant.
func (m *Model) BytesInUse(dormant func(*Model, *Version) bool) catalog.Bytes {
	most := m.BytesOf(m.Heaviest())
	for i := range m.Versions {
		if v := &m.Versions[i]; m.BytesOf(v) != most && !dormant(m, v) {
			most = mostOf(most, m.BytesOf(v))
		}
	}
	return most
}

func mostOf(a, b catalog.Bytes) catalog.Bytes {
	return catalog.Bytes{Row: max(a.Row, b.Row), Request: max(a.Request, b.Request)}
}
