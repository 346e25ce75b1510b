package steady

// Most clocks may be slow by less than a jump. Readings from right clocks then make answers complete for a time that the
// steady time has yet to reach. One member's later clock does not prove that, since it may be the wrong one.

// NoteReading takes how far a reading lay ahead of the steady time when it came.
func (c *Clock) NoteReading(lead Micros) {
	c.readingLead = c.borneOut(max(c.readingLead, lead))
}

// NoteQuestion takes the end of a range that is asked about at an uptime.
func (c *Clock) NoteQuestion(end, uptime Micros) {
	if lead := end - c.state.Time - uptime; c.borneOut(lead) > max(lead-second, 0) {
		c.asked = max(c.asked, end)
	}
}

// AnsweredAhead returns how far beyond the steady time a range may have been called complete that some member's clock has passed.
func (c *Clock) AnsweredAhead(uptime Micros) Micros {
	lead, asked := c.readingLead, c.asked
	for _, h := range c.peers {
		lead, asked = max(lead, h.ReadingLead), max(asked, h.Asked)
	}
	return max(0, min(c.SlowBy(lead), asked-c.state.Time-uptime))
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
