package spool

import (
	"bytes"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

// state is what a spool stores that is no source's. Whatever has changed of it goes with the next commit.
type state struct {
	// Archive is the id of the last archive in which a source was declared.
	Archive string         `json:"archive,omitempty"`
	Receipt client.Receipt `json:"receipt,omitempty"`
	// Hardware is the hash of the machine on which an agent last ran.
	Hardware string `json:"hardware,omitempty"`
	// StandIns is only replaced.
	StandIns []standIn `json:"stand_ins,omitempty"`
	// FedUntil is how far an earlier release had come, if that fed an archive.
	FedUntil int64 `json:"fed_until,omitzero"`
	// Board is the hash of the last [Config.Board] that was known.
	Board string `json:"board,omitempty"`
	// Setbacks counts the signs that the archive has gone back, or that another has taken its place.
	Setbacks int `json:"setbacks,omitzero"`
	// Borrowed has the machines whose marks rest on what others have declared; see [Tx.Borrow].
	Borrowed []string `json:"borrowed,omitzero"`
	Doubted  doubt    `json:"doubted,omitzero"`
	// Redeclared is the archive's time when a machine was last found to be declared otherwise; see redeclared.go.
	Redeclared int64 `json:"redeclared,omitzero"`
	// Unwanted has, by metric, the time in which the caller did not have a stream that the spool has fed.
	Unwanted map[string][]client.Span `json:"unwanted,omitempty"`
	// DatedFlags has a relay's last sites and labels, and Selected since when it has had each flag that selects metrics.
	DatedFlags []datedFlags     `json:"dated_flags,omitempty"`
	Selected   map[string]int64 `json:"selected,omitempty"`
	// Flags is a checksum of the site and the labels, which it has had since FlagsSince.
	Flags      uint64      `json:"flags,omitzero,string"`
	FlagsSince int64       `json:"flags_since,omitzero"`
	Refused    toldRefused `json:"refused,omitzero"`
	// Correction is what the spool adds to the machine's clock, if anything.
	Correction keptCorrection `json:"correction,omitzero"`
	// ForbiddenSite is the spool's, while its token is known not to be for that.
	ForbiddenSite string `json:"forbidden_site,omitempty"`
}

func (s *state) encode() []byte {
	b, _ := json.Marshal(s, json.Deterministic(true)) // its texts are valid, as they came in JSON or were checked
	return b
}

func (s *state) decode(value []byte) error {
	*s = state{}
	return json.Unmarshal(value, s, json.RejectUnknownMembers(true))
}

// stateChanges returns the record of the state, unless that is stored as it is.
func (s *Spool) stateChanges() []recordlog.Change {
	s.noteReceipt()
	value := s.state.encode()
	if bytes.Equal(value, s.storedState) {
		return nil
	}
	return []recordlog.Change{{Key: stateKey, Value: value}}
}
