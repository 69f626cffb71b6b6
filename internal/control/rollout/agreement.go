package rollout

import (
	"fmt"

	"larkspur/internal/base/config"
)

// A version with no weight may be a shadow, which gets copies of the others' queries. A file asks for that, and so does a model's LeastAgreement:
// a canary is then first a shadow, and gets its shoppers only once it has ranked their products much as the others do.

// minComparisons is how many copies a canary is judged by. One answer's agreement is from 0 to 1, so the mean of that many is off by under 0.05,
// and usually by a tenth of that.
const minComparisons = 100

// awaitsAgreement reports whether the rollout's version is a canary that is still held back.
func (m *Model) awaitsAgreement() bool {
	if m.LeastAgreement == 0 || m.Rollout.Phase != Canary || m.Rollout.Agreed {
		return false
	}
	v := m.Version(m.Rollout.Version)
	return v.Weight == 0 && v.Before == 0
}

// ShadowOf returns the share of the model's queries that a version gets a copy of. At most one version has any.
func (m *Model) ShadowOf(v *Version) float64 {
	switch {
	case m.awaitsAgreement():
		return float64(count(v.Version == m.Rollout.Version))
	case m.IsShadow(v):
		return v.Shadow
	}
	return 0
}

// IsShadow reports whether a version is a shadow by a file's word. One that is being rolled away from becomes so once it has no shoppers.
func (m *Model) IsShadow(v *Version) bool { return v.Shadow > 0 && !m.Weighted(v) }

// IsApart reports whether a version may stand in for no other. A shadow stays so until it gets a weight, since its machines outlast its copies.
func (m *Model) IsApart(v *Version) bool {
	return v.Weight == 0 && (v.WasShadow || v.Shadow > 0 || m.ShadowOf(v) > 0)
}

// KeepApart must come before any change that can end a shadow.
func (m *Model) KeepApart() {
	for i := range m.Versions {
		m.Versions[i].WasShadow = m.IsApart(&m.Versions[i])
	}
}

// endShadows follows a change of the goals. A version that is to have shoppers is no shadow any more, even if it is rolled back.
func (m *Model) endShadows() {
	for i := range m.Versions {
		if v := &m.Versions[i]; v.Shadow > 0 && m.Aims()[v.Version] > 0 {
			v.Shadow = 0
		}
	}
}

// judgeAgreement lets a canary that is held back go on, or rolls it back, once enough copies have ended.
func (s *step) judgeAgreement(b *baking) {
	u, id := &b.copies, s.ID(s.Version(s.Rollout.Version))
	agreement, unanswered := u.Agreement/float64(max(1, u.Ranked)), u.Rejected+u.Failed
	switch {
	case unanswered >= minComparisons && unanswered > u.Answered:
		s.giveUp(fmt.Sprintf("it rejected or failed on %d of %d copies of the callers' queries: %s", unanswered, unanswered+u.Answered, u.Error))
	case u.Ranked < minComparisons:
		b.waitsFor = fmt.Sprintf("it gets no shopper until its rank order has been compared in %d copies of queries", minComparisons)
		if u.Error != "" {
			b.waitsFor += ". The latest error: " + u.Error
		}
	case agreement < s.LeastAgreement:
		s.giveUp(fmt.Sprintf("its agreement with the other versions' rank order was %.3f, and least_agreement is %g", agreement, s.LeastAgreement))
	default:
		s.Rollout.Agreed, b.waitsFor, b.copies = true, "", config.ShadowUsage{}
		s.note("%s has an agreement of %.3f with the other versions' rank order", id, agreement)
	}
}
