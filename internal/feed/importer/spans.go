package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"time"
)

// spans tells times with an offset, such as 08:00-05:00, from spans, such as 08:00-08:15. As the clock
// moves on an offset stays, and a span's end moves with it.
type spans struct {
	last          map[string]span
	stayed, moved int
	// first is a row of either kind, likely one that reads as well as a span, and sure one whose offset no zone has.
	first, likely, sure *fields
}

// span is a time of day and what follows its dash, in minutes.
type span struct{ start, end int }

var plainSpan = regexp.MustCompile(`(^| )\d\d?:\d\d ?-\d\d:\d\d$`)

// note takes a row whose time t has an offset right after its minutes. An offset that --timezone confirms is one.
func (s *spans) note(c fields, t time.Time, zone *time.Location) {
	const hour, day = 60, 24 * 60
	_, offset := t.Zone()
	if _, stated := t.In(zone).Zone(); offset >= 0 || offset == stated {
		return
	}
	row := func() *fields { kept := c; return &kept }
	if s.first == nil {
		s.first, s.last = row(), map[string]span{}
	}
	now := span{t.Hour()*hour + t.Minute(), -offset / 60}
	if s.sure == nil && (now.end > 12*hour || now.end%30 != 0) {
		s.sure = row()
	}
	if s.likely == nil && s.stayed == 0 && (now.end-now.start+day)%day <= 12*hour && plainSpan.MatchString(c.time) {
		s.likely = row()
	}
	if last, ok := s.last[c.machine]; ok && last.start != now.start && last.end == now.end {
		s.stayed++
	} else if ok && last.start != now.start {
		s.moved++
	}
	s.last[c.machine] = now
}

// verdict refuses a file whose times may be spans.
func (s *spans) verdict() error {
	if s.sure == nil && (s.stayed > s.moved || s.likely == nil && s.moved == 0) {
		return nil
	}
	c := cmp.Or(s.sure, s.likely, s.first)
	return fmt.Errorf("line %d: time %.40q may be a span, and not a time with an offset from UTC: "+
		"write only the time at which each value was read, or if it is an offset give its place with --timezone", c.line, c.time)
}
