package observe

// Heard reports whether the next sample will be Heard.
func (m *Meter) Heard() bool {
	for _, r := range m.readings {
		if r.span > 0 {
			return true
		}
	}
	return false
}

// TakePart is Take for a meter that was given one model's part of only those summaries that had any. The whole meter, which got
// all of them and has yet to be taken, knows how long each dispatcher has counted for.
func (m *Meter) TakePart(whole *Meter) Sample {
	if len(m.readings) == 0 {
		return Sample{}
	}
	for name, r := range m.readings {
		r.span, r.types = whole.readings[name].span, nil
	}
	return m.Take()
}
