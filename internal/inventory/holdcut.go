package inventory

// noteHoldCuts marks the streams of a new term whose hold is shorter than in the term before. A producer that was
// not told goes on at its old pace, and the machine would count as off between its readings.
//
// No producer can have gone by a term that is declared in the same change, and the facts of a backup come back as
// they were saved. A term that begins in the past is an administrator's word on its pauses, as a backdated hold is.
func (e *entry) noteHoldCuts(before, m *Machine) {
	if m.HoldsCut = before.HoldsCut; before.ID == 0 || e.restoring || m.Since < e.now || e.base.Features < CheckedFeatures {
		return
	}
	for i := range m.Streams {
		s := &m.Streams[i]
		if old, _ := before.Source(s.Metric); s.Hold != 0 && s.Hold < max(old.Hold, old.Period) {
			s.HoldCut, m.HoldsCut = true, m.Since
		}
	}
}
