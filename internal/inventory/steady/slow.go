package steady

// Most clocks may be slow by less than a jump. Readings from right clocks then make answers complete for a time that the
// steady time has yet to reach. One member's later clock does not prove that, since it may be the wrong one.

// NoteReading takes how far a reading lay ahead of the steady time when it came.
func (c *Clock) NoteReading(lead Micros) {
	c.readingLead = c.borneOut(max(c.readingLead, lead))
}

// ReadingLead returns the greatest that this node or a peer has noted.
func (c *Clock) ReadingLead() Micros {
	lead := c.readingLead
	for _, h := range c.peers {
		lead = max(lead, h.ReadingLead)
	}
	return lead
}

// SlowBy returns how far the steady time is behind a member's clock, if a witness that is so far ahead sides with that clock.
// Half will do, since a witness's word takes time to come.
func (c *Clock) SlowBy(witness Micros) Micros { return c.borneOut(2 * witness) }

// borneOut returns as much of a lead as some member's clock has too.
func (c *Clock) borneOut(lead Micros) (borne Micros) {
	for _, wall := range c.walls {
		if ahead := wall - c.state.Time; ahead > second && ahead <= Tolerance { // less is the noise of comparing clocks
			borne = max(borne, min(lead, ahead))
		}
	}
	return borne
}
