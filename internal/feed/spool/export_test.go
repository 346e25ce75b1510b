package spool

import (
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

// Downgrade leaves in a closed spool what an earlier release would have stored of its one machine's latest term.
func Downgrade(cfg Config, latest client.Machine) error {
	s, err := Open(cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	changes := []recordlog.Change{{Key: stateKey, Value: new(state).encode()}, {Key: listingKey(latest.Name)}}
	for _, source := range s.sources {
		if source.stranger, source.left = false, 0; latest.Since != nil {
			source.recalled = recalled{*latest.Since, *latest.Start, labelSum(latest.Labels)}
		}
		changes = append(changes, sourceChange(source))
	}
	return s.log.Commit(changes)
}

// Audit has the next audit come now. It returns a function that tells whether it is over.
func (s *Spool) Audit() (over func() bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.audits.since, s.audits.steps = time.Time{}, 0
	return func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return !s.audits.since.IsZero()
	}
}

// TrustsKept tells whether the spool would send all its kept facts again.
func (s *Spool) TrustsKept() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state.Doubted == doubt{}
}

// PutOffAudit has the next audit come in an hour, unless there is another sign of a loss.
func (s *Spool) PutOffAudit() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.audits.since = time.Now().Add(time.Hour)
}

// Inquiries returns how many have yet to be answered.
func (s *Spool) Inquiries() (n int) {
	s.Each(func(_ string, source *Source) { n += source.inquiring })
	return n
}

// ForgetSpells takes from a closed spool what an earlier release did not store of its flags.
func ForgetSpells(cfg Config) error {
	s, err := Open(cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	s.state.Flags, s.state.FlagsSince = 0, 0
	for _, source := range s.sources {
		source.spells, s.unsaved[source] = nil, true
	}
	return s.commit(nil, nil)
}

// ParkInquiries parks the bundles that have inquiries, as a lane does that meets them before they are answered.
func (s *Spool) ParkInquiries() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.inquiring {
		s.parked[id] = true
	}
}
